#include "site/identity/mount_watch.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <optional>
#include <sstream>
#include <thread>
#include <tuple>

#include "base/anchor.h"
#include "base/save_guard.h"
#include "base/threads.h"
#include "site/diagnosis/last_words.h"
#include "site/identity/part_folder.h"

namespace perdure::site {
namespace {

constexpr const char* mount_table = "/proc/self/mountinfo";
constexpr int look_period_ms = 1000;

struct Place {
  std::uint64_t mount = 0;
  std::tuple<std::uint32_t, std::uint32_t, std::uint64_t> file;
};

std::optional<Place> place_of(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_MNT_ID, &status) != 0) return {};
  return Place{status.stx_mnt_id, {status.stx_dev_major, status.stx_dev_minor, status.stx_ino}};
}

/// mountinfo writes a space, a tab, a line's end and a backslash in octal.
std::string unescape(std::string text) {
  for (std::size_t at = 0; (at = text.find('\\', at)) != std::string::npos; ++at) {
    text.replace(at, 4, 1,
                 static_cast<char>(std::strtol(text.substr(at + 1, 3).c_str(), nullptr, 8)));
  }
  return text;
}

/// The mounts among a part's own files, other than that of its whole folder.
class InnerMounts {
 public:
  InnerMounts(const Site& site, const Part& part, const Place& place)
      : folder_(prefix_of(part.dir())) {
    if (site.addresses_of(Kind::etcd).empty()) control_ = prefix_of(site.control_folder());
    // A storage server expects disks to come and go among the files that it serves.
    if (part.kind == Kind::storage)
      served_ = prefix_of(part.root.empty() ? part.dir() / "files" : part.root);
    const auto [major, minor, inode] = place.file;
    device_ = fmt::format("{}:{}", major, minor);
    first_ = list().value_or(Mounts());
  }

  /// A path where something has been mounted or unmounted since the start.
  [[nodiscard]] std::optional<std::string> find_change() const {
    const Mounts now = list().value_or(first_);
    Mounts changed;
    std::ranges::set_symmetric_difference(first_, now, std::inserter(changed, changed.end()));
    return changed.empty() ? std::nullopt : std::optional(changed.begin()->first);
  }

 private:
  /// By mount point: the device, and the folder in it.
  using Mounts = std::map<std::string, std::string>;

  static std::string prefix_of(const Path& folder) {
    std::error_code error;
    const Path real = std::filesystem::weakly_canonical(folder, error);
    return (error ? folder : real) / "";
  }

  [[nodiscard]] bool is_watched(const std::string& prefix) const {
    if (served_ && prefix.starts_with(*served_)) return false;
    return (prefix.starts_with(folder_) && prefix != folder_) ||
           (control_ && prefix.starts_with(*control_));
  }

  [[nodiscard]] Result<Mounts> list() const {
    Mounts mounts;
    std::istringstream lines(TRY(read_file(mount_table)));
    std::string device;
    std::string root;
    std::string point;
    for (std::string rest; lines >> rest >> rest >> device >> root >> point;
         std::getline(lines, rest)) {
      const bool is_bound_to_itself = device == device_ && point.ends_with(root);
      point = unescape(point);
      if (!is_bound_to_itself && is_watched(point + "/")) mounts[point] = device + root;
    }
    return mounts;
  }

  /// Each ends in a slash.
  std::string folder_;
  std::optional<std::string> control_;
  std::optional<std::string> served_;
  std::string device_;
  Mounts first_;
};

[[noreturn]] void exit_saying(const std::string& why) {
  std::ignore = write_all(STDERR_FILENO, fmt::format("perdure: {}; start this part again\n", why));
  record_ending(Ending::failed);
  ::_exit(1);
}

Result<> check_folder(const Path& folder, const Place& first) {
  const std::optional<Place> now = place_of(folder);
  if (!now || now->mount == first.mount || now->file == first.file) return {};
  return fail(EXDEV, "a mount has made {} another folder", folder.string());
}

Result<> check_mounts(const Path& folder, const Place& first, const InnerMounts& inner) {
  TRY(check_folder(folder, first));
  const std::optional<std::string> point = inner.find_change();
  if (!point) return {};
  return fail(EXDEV, "a mount has changed what {} holds", *point);
}

void watch(const Fd& mounts, const Path& folder, const Place& first, FileWatch lock,
           const InnerMounts& inner, const std::function<void()>& before_exit) {
  block_signals();
  pollfd change{.fd = mounts.get(), .events = POLLPRI};
  while (TEMP_FAILURE_RETRY(::poll(&change, 1, look_period_ms)) >= 0 &&
         (change.revents & POLLNVAL) == 0) {
    const Result<> same =
        change.revents != 0 ? check_mounts(folder, first, inner) : check_folder(folder, first);
    if (!same) {
      before_exit();
      exit_saying(same.error().message);
    }
    if (!lock.has_gone()) continue;
    before_exit();
    lock.exit_if_gone();
  }
}

}  // namespace

FileWatch::FileWatch(Path path) : path_(std::move(path)) {
  std::error_code error;
  const Path folder = std::filesystem::canonical(path_.parent_path(), error);
  if (!error) path_ = folder / path_.filename();
  std::ignore = has_gone();
}

bool FileWatch::has_gone() {
  const std::optional<Place> now = place_of(path_);
  if (!now) return first_ && (errno == ENOENT || errno == ENOTDIR);
  if (!first_) first_ = now->file;
  return first_ != now->file;
}

void FileWatch::exit_if_gone() {
  if (has_gone()) exit_saying(fmt::format("{} has been removed or replaced", path_.string()));
}

Result<> exit_if_folder_goes(const Site& site, const Part& part,
                             std::function<void()> before_exit) {
  Fd mounts = TRY(open_file(mount_table, O_RDONLY));
  anchor_folder(part.dir(), TRY(open_file(part.dir(), O_PATH | O_DIRECTORY)));
  const std::optional<Place> first = place_of(anchored(part.dir()));
  if (!first) return fail_errno("cannot examine {}", part.dir().string());
  InnerMounts inner(site, part, *first);
  guard_saves(std::bind_front(check_mounts, part.dir(), *first, inner));
  std::thread(watch, std::move(mounts), part.dir(), *first, FileWatch(lock_file(part)),
              std::move(inner), std::move(before_exit))
      .detach();
  return {};
}

}  // namespace perdure::site
