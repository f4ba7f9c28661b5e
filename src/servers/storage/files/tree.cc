#include "servers/storage/files/tree.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <climits>

#include "base/deep_paths.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

/// These hold no plain files, and /proc would show the server's own memory.
bool belongs_to_kernel(const Inode& inode) {
  constexpr std::array<long, 8> kinds{PROC_SUPER_MAGIC,   SYSFS_MAGIC,        DEBUGFS_MAGIC,
                                      TRACEFS_MAGIC,      SECURITYFS_MAGIC,   DEVPTS_SUPER_MAGIC,
                                      CGROUP_SUPER_MAGIC, CGROUP2_SUPER_MAGIC};
  struct statfs system{};
  return ::fstatfs(inode.anchor(), &system) != 0 ||
         std::ranges::find(kinds, system.f_type) != kinds.end();
}

}  // namespace

Result<Tree> Tree::open(const Path& root, const std::vector<Path>& hidden, Secrets secrets) {
  const Inode top = TRY(Inode::at(root));
  if (!top.is_folder()) return fail(ENOTDIR, "cannot serve {}: it is no folder", root.string());
  const std::string real_path = TRY(top.real_path());
  Tree tree(top, real_path == "/" ? "" : real_path);
  for (const Path& path : hidden) tree.hide(path);
  tree.hidden_->secrets = std::move(secrets);
  tree.hide_newcomers();
  if (tree.hides(top)) {
    return fail(EINVAL, "cannot serve {}: it is one of the site's own folders", root.string());
  }
  return tree;
}

void Tree::hide(const Path& path) const {
  struct stat status{};
  const Target now =
      ::stat(path.c_str(), &status) == 0 ? Target{status.st_dev, status.st_ino} : Target{};
  const std::scoped_lock lock(hidden_->mutex);
  const auto [last, is_new] = hidden_->given.try_emplace(path.native(), now);
  if (std::exchange(last->second, now) == now && !is_new) return;
  std::erase_if(hidden_->inodes, [](const Inode& one) {
    const Result<Status> found = one.status();
    return found && found->stx_nlink == 0;
  });
  const Result<Inode> inode = Inode::at(path);
  if (inode) hidden_->inodes.push_back(*inode);
  if (!inode && is_fault(inode.error())) hidden_->given.erase(last);
  // A link may lead to what has yet to be made.
  std::error_code no_link;
  const Path target = std::filesystem::read_symlink(path, no_link);
  std::error_code ignored;
  const Path real =
      std::filesystem::weakly_canonical(no_link ? path : path.parent_path() / target, ignored);
  const auto inside = from_root(real.native());
  if (inside && std::ranges::count(hidden_->paths, *inside) == 0) hidden_->paths.push_back(*inside);
}

void Tree::hide_newcomers() const {
  if (!hidden_->secrets.list) return;
  const auto listed = hidden_->secrets.list();
  for (const Path& path : *listed) hide(path);
}

bool Tree::hides(const Inode& inode) const {
  const std::scoped_lock lock(hidden_->mutex);
  return std::ranges::any_of(hidden_->inodes, [&](const Inode& one) { return one.is(inode); });
}

Result<Place> Tree::walk(const Inode& start, std::string_view path) const {
  return walk(start, path,
              [](const Inode& folder, const std::string& name, bool is_start) -> Result<Inode> {
                TRY(owner_may(is_start ? TRY(folder.status()) : folder.first_status(), X_OK));
                return folder.child(name);
              });
}

Result<Place> Tree::walk(const Inode& start, std::string_view path, Step step) const {
  hide_newcomers();
  return walk_path(
      start, path,
      [&](const Inode& folder, const std::string& name, bool is_start) -> Result<Inode> {
        Inode entry = TRY(step(folder, name, is_start));
        TRY(admit(folder, name, entry));
        return entry;
      });
}

Result<Place> Tree::find(std::string_view path) const {
  Place place =
      TRY(walk(root_, path, [](const Inode& folder, const std::string& name, bool /*is_start*/) {
        return folder.child_despite_mode(name);
      }));
  if (place.stopped_short) return fail(ELOOP);
  return place;
}

Result<Inode> Tree::step_despite_mode(const Inode& folder, const std::string& name) const {
  Inode entry = TRY(folder.child_despite_mode(name));
  TRY(admit(folder, name, entry));
  return entry;
}

Inode Tree::nearest_folder(Path path) const {
  for (; !path.empty(); path = path.parent_path()) {
    if (const auto place = find(path.native())) return place->folder;
  }
  return root_;
}

Result<std::string> Tree::path_of(const Inode& inode) const {
  auto path = from_root(TRY(inode.real_path()));
  if (!path || is_hidden(*path)) return fail(ENOENT);
  return std::move(*path);
}

Result<std::string> Tree::path_of(const Place& place) const {
  std::string path = TRY(path_of(place.folder));
  if (place.name == ".") return path;
  path = join_path(path, place.name);
  if (root_path_.size() + 1 + path.size() >= deep_path_bytes_max) return fail(ENAMETOOLONG);
  if (is_hidden(path)) return fail(EACCES);
  return path;
}

bool Tree::is_only_for_folders(std::string_view path) const {
  return root_path_.size() + 1 + path.size() >= PATH_MAX;
}

bool Tree::shelters_hidden(std::string_view path) const {
  const std::scoped_lock lock(hidden_->mutex);
  return std::ranges::any_of(hidden_->paths,
                             [&](const std::string& hidden) { return is_within(hidden, path); });
}

std::optional<std::string> Tree::from_root(std::string_view real_path) const {
  if (!real_path.starts_with('/') || !is_within(real_path, root_path_)) return std::nullopt;
  return std::string(real_path.substr(std::min(root_path_.size() + 1, real_path.size())));
}

bool Tree::is_hidden(std::string_view path) const {
  if (path.contains(kept_links_folder) && std::ranges::count(Path(path), kept_links_folder) > 0)
    return true;
  const std::scoped_lock lock(hidden_->mutex);
  return std::ranges::any_of(hidden_->paths,
                             [&](const std::string& hidden) { return is_within(path, hidden); });
}

Result<> Tree::admit(const Inode& folder, const std::string& name, const Inode& entry) const {
  if (!entry.shares_mount_with(folder) && belongs_to_kernel(entry)) {
    return fail(EACCES, "{} is one of the kernel's file systems, which are not served", name);
  }
  bool hidden = hides(entry) || name == kept_links_folder;
  if (!hidden && shelters_hidden("")) {
    const auto above = path_of(folder);
    hidden = above && is_hidden(join_path(*above, name));
  }
  // Asked last, since closing this server's own database would end its locks on that.
  const auto& recognise = hidden_->secrets.recognise;
  if (hidden || (recognise && recognise(folder.anchor(), name)))
    return fail(EACCES, "{} belongs to the site itself, and is not served", name);
  return watch_ ? watch_(folder, entry) : Result<>();
}

}  // namespace perdure::servers::storage
