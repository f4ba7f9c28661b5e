#include "host/lookup.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <deque>

#include "base/hash.h"
#include "host/identity.h"
#include "host/paths.h"
#include "host/site_data.h"

namespace perdure::host {
namespace {

/// Catches these file systems wherever they are mounted, as in a container's root.
bool shows_host_internals(int fd) {
  struct statfs system{};
  return ::fstatfs(fd, &system) != 0 || system.f_type == PROC_SUPER_MAGIC ||
         system.f_type == SYSFS_MAGIC;
}

Step step_to(const Found& child, const Found& parent, std::string_view name) {
  constexpr std::int64_t tick_ns = 10'000'000;
  const std::int64_t changed = nanoseconds(child.status.st_ctim);
  Step step{.name = static_cast<std::int64_t>(hash64(name, identity_of(parent))),
            .renamed_ns = changed,
            // A rename changes both.
            .there_by_ns = std::min(changed, nanoseconds(parent.status.st_ctim) + tick_ns)};
  if (S_ISLNK(child.status.st_mode)) {
    step.sign = static_cast<std::int64_t>(hash64(link_target(child).value_or("")));
    step.born_ns = Step::link;
    return step;
  }
  step.sign = static_cast<std::int64_t>(child.status.st_ino);
  step.born_ns = static_cast<std::int64_t>(FileId::at(child.fd.get(), "").value_or(FileId{}).born);
  // A new entry leaves a folder's two times equal, and a chmod leaves its parent's alone. A rename
  // does neither.
  if (changed == nanoseconds(child.status.st_mtim) ||
      changed > nanoseconds(parent.status.st_mtim) + tick_ns) {
    step.renamed_ns = 0;
  }
  return step;
}

class Lookup {
 public:
  Lookup(const Bounds& bounds, bool notes_way) : bounds_(bounds), notes_way_(notes_way) {}

  Result<Found> run(std::string_view path, bool follow) {
    TRY(go_to(path));
    bool wants_folder = false;
    while (!names_.empty()) {
      if (heads_for_covered_path()) {
        return Found{.path = path_ahead(names_.end()) + (wants_folder ? "/" : "")};
      }
      const std::string name = std::move(names_.front());
      names_.pop_front();
      Found next = TRY(open_child(name));
      if (notes_way_ && name != ".." && !S_ISREG(next.status.st_mode)) {
        way_.emplace_back(next.path, step_to(next, here_, name));
      }
      if (S_ISLNK(next.status.st_mode) && (follow || !names_.empty())) {
        if (++links_ > links_max) return fail(ELOOP);
        const std::string target = TRY(link_target(next));
        wants_folder |= names_.empty() && asks_for_folder(target);
        TRY(go_to(target));
      } else {
        here_ = std::move(next);
      }
    }
    if (wants_folder && !S_ISDIR(here_.status.st_mode)) return fail(ENOTDIR);
    if (here_.path.empty()) here_.path = "/";
    here_.way = std::move(way_);
    return std::move(here_);
  }

 private:
  using Names = std::deque<std::string>;

  /// Puts the names of `path` ahead of those that remain.
  Result<> go_to(std::string_view path) {
    if (path.starts_with('/')) {
      here_ = Found{.fd = Fd(::open("/", O_PATH | O_CLOEXEC))};
      TRY(examine(here_));
    }
    std::vector<std::string_view> names = split(path, '/');
    std::erase(names, ".");
    names_.insert(names_.begin(), names.begin(), names.end());
    return {};
  }

  [[nodiscard]] std::string path_ahead(const Names::const_iterator& end) const {
    std::string path = here_.path;
    for (auto name = names_.begin(); name != end; ++name) path.append("/").append(*name);
    return path;
  }

  /// Looks ahead by name, since the folders above a covered path need not exist or be open to us.
  [[nodiscard]] bool heads_for_covered_path() const {
    const std::string path = path_ahead(std::ranges::find(names_, ".."));
    const auto covers = [&](std::string_view folder) { return is_within(path, folder); };
    return std::ranges::any_of(bounds_.covered, covers) || covers("/proc") || covers("/sys") ||
           covers("/dev");
  }

  [[nodiscard]] Result<Found> open_child(const std::string& name) const {
    if (bounds_.hides(here_) || (S_ISDIR(here_.status.st_mode) && bounds_.denies(here_, X_OK)))
      return fail(EACCES);
    Found child;
    child.fd = Fd(::openat(here_.fd.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (!child.fd) return fail(errno);
    child.path = name == ".." ? here_.path.substr(0, here_.path.rfind('/'))
                              : fmt::format("{}/{}", here_.path, name);
    TRY(examine(child));

    const mode_t mode = child.status.st_mode;
    if (!S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode)) return fail(ENOENT);
    if (child.status.st_dev != here_.status.st_dev && shows_host_internals(child.fd.get())) {
      return fail(EACCES);
    }
    // What is hidden anyway is not opened, since closing it could end this process's locks on it.
    child.is_site_data =
        !bounds_.hides(child) && (TRY(is_site_data(here_.fd.get(), name)) ||
                                  (S_ISDIR(mode) && TRY(holds_site_data(child.fd.get()))));
    return child;
  }

  Result<> examine(Found& found) const {
    if (!found.fd || ::fstat(found.fd.get(), &found.status) != 0) return fail(errno);
    if (!bounds_.on_step) return {};
    bounds_.on_step(found);
    if (S_ISDIR(found.status.st_mode) && ::fstat(found.fd.get(), &found.status) != 0)
      return fail(errno);
    return {};
  }

  const Bounds& bounds_;
  bool notes_way_;
  /// The root's path is empty here.
  Found here_;
  Names names_;
  decltype(Found::way) way_;
  int links_ = 0;
};

}  // namespace

std::int64_t nanoseconds(const timespec& time) {
  constexpr std::int64_t seconds_max = INT64_MAX / 1'000'000'000 - 1;
  return std::clamp(time.tv_sec, -seconds_max, seconds_max) * 1'000'000'000 + time.tv_nsec;
}

Result<FileId> FileId::at(int folder, const char* path) {
  struct statx status{};
  if (::statx(folder, path, AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) {
    return fail(errno);
  }
  FileId id{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
  if ((status.stx_mask & STATX_BTIME) != 0) {
    id.born = static_cast<std::uint64_t>(
        nanoseconds({status.stx_btime.tv_sec, status.stx_btime.tv_nsec}));
  }
  return id;
}

bool Bounds::hides(const Found& found) const {
  return found.is_site_data || std::ranges::any_of(hidden, [&](const FileId& id) {
           return id.device == found.status.st_dev && id.inode == found.status.st_ino &&
                  FileId::at(found.fd.get(), "").value_or(id) == id;
         });
}

bool Bounds::denies(const Found& found, int how) const {
  static_assert(R_OK == S_IROTH && W_OK == S_IWOTH && X_OK == S_IXOTH);
  return is_stranger && (how & ~found.status.st_mode & S_IRWXO) != 0;
}

Result<Found> look_up(std::string_view path, bool follow, const Bounds& bounds, bool notes_way) {
  if (!path.starts_with('/') || path.contains('\0')) return fail(EINVAL);
  return Lookup(bounds, notes_way).run(path, follow);
}

Result<std::string> link_target(const Found& link) {
  if (!S_ISLNK(link.status.st_mode)) return fail(EINVAL);
  std::string target(PATH_MAX, '\0');
  const ssize_t size = ::readlinkat(link.fd.get(), "", target.data(), target.size());
  if (size < 0) return fail(errno);
  target.resize(size);
  return target;
}

}  // namespace perdure::host
