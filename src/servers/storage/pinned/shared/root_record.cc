#include "servers/storage/pinned/shared/root_record.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "servers/storage/pinned/shared/search.h"

namespace perdure::servers::storage {
namespace {

bool is_bare(const Inode& folder) {
  const auto entries = folder.entries(2);
  return entries && std::ranges::all_of(*entries, [](const FolderEntry& entry) {
           return entry.name == "lost+found";
         });
}

/// How many folders above this one are on its mount.
std::int64_t depth_in_mount(const Inode& folder) {
  std::int64_t depth = 0;
  for (Path path = folder.real_path().value_or("/"); path.has_relative_path(); ++depth) {
    path = path.parent_path();
    const auto above = Inode::at(path);
    if (!above || !above->shares_mount_with(folder)) break;
  }
  return depth;
}

/// Whether a file was written in this folder while the server still served another. A copy's files
/// have times from before their birth, or were made or brought up to date later.
bool has_own_past(const Inode& root, std::int64_t last_served_ns) {
  const auto is_own = [&](const Inode& file) {
    return was_modified_since_birth(file) && to_ns(file.first_status().stx_ctime) < last_served_ns;
  };
  return find_file_below(root, {.entries_max = 10'000, .matches = is_own}).has_value();
}

}  // namespace

std::string mark_of(const Inode& root) {
  struct statfs system{};
  if (::fstatfs(root.anchor(), &system) != 0 || system.f_type != EXT4_SUPER_MAGIC) {
    return root.identity();
  }
  return fmt::format("{} {:x}", root.identity(), std::bit_cast<std::uint64_t>(system.f_fsid));
}

Result<> RootRecord::check(Objects& objects, Inventory& inventory, std::int64_t last_served_ns,
                           bool is_new) const {
  if (!is_missing(objects, last_served_ns, is_new)) return check_copy(inventory);
  const std::string path = root_.real_path().value_or(configured_);
  // The next start must miss it too.
  if (is_new) ::rmdir(path.c_str());
  return fail(ENODEV,
              "{} is not the folder that this server has served. Mount its disk, or put its files "
              "back. If it is a current copy, give it another path in [roots]. If they are gone "
              "for good, accept that with `perdure server rebind`",
              path);
}

Result<> RootRecord::check_copy(Inventory& inventory) const {
  const auto last = database_.row<std::string, std::string>("SELECT identity, path FROM root");
  if (!last) return database_.status();
  const auto& [identity, path] = *last;
  if (identity == mark_of(root_)) return {};
  return inventory.check({.may_be_unrelated = path != configured_.native(),
                          .keeps_times = configured_.empty() &&
                                         home_.first_status().stx_btime.tv_sec != 0 &&
                                         !was_modified_since_birth(home_),
                          .is_of_stopped = database_.value<int>("SELECT stopped FROM home") == 1});
}

bool RootRecord::is_missing(Objects& objects, std::int64_t last_served_ns, bool is_new) const {
  const auto last = database_.row<std::string, std::string, std::string, std::int64_t>(
      "SELECT home, identity, path, depth FROM root");
  if (!last) {
    // Version 3 knew its root only as the object that processes mount.
    return !configured_.empty() && is_bare(root_) &&
           std::ranges::any_of(objects.ids(), [&](ObjectId id) {
             return std::ranges::count(objects.paths_of(id), "") > 0 &&
                    objects.identity_of(id) != root_.identity();
           });
  }
  const auto& [home, identity, path, depth] = *last;
  if (identity == mark_of(root_) || identity == root_.identity() || path != configured_.native())
    return false;
  // In a copy of the server's folder, files/ is new too, and the disks may be laid out otherwise.
  const bool has_moved = home != home_.identity();
  if (configured_.empty() && has_moved) return is_new || (depth == 0 && is_bare(root_));
  if (is_bare(root_) || (!has_moved && depth_in_mount(root_) > depth)) return true;
  const bool knows_times = !has_moved || !was_modified_since_birth(home_);
  return knows_times && has_own_past(root_, last_served_ns);
}

void RootRecord::save() const {
  database_.run("INSERT OR REPLACE INTO root VALUES (1, ?, ?, ?, ?)", home_.identity(),
                mark_of(root_), configured_.native(), depth_in_mount(root_));
}

}  // namespace perdure::servers::storage
