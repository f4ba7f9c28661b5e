#include "site/identity/mount_watch.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <sstream>
#include <thread>
#include <tuple>

#include "base/anchor.h"
#include "base/hash.h"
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
      : folder_(prefix_of(anchored(part.dir()).path())) {
    if (site.addresses_of(Kind::etcd).empty()) control_ = prefix_of(site.control_folder());
    // A storage server expects disks to come and go among the files that it serves.
    if (part.kind == Kind::storage)
      served_ = prefix_of(part.root.empty() ? part.dir() / "files" : part.root);
    const auto [major, minor, inode] = place.file;
    device_ = fmt::format("{}:{}", major, minor);
    first_ = list().value_or(Mounts());
  }

  /// Of the mounts at the start.
  [[nodiscard]] std::uint64_t digest() const {
    std::uint64_t sum = 0;
    for (const auto& [point, source] : first_) sum = hash64(source, hash64(point, sum));
    // The command line takes only signed numbers.
    return sum >> 1;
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

std::string has_been_removed(const Path& file) {
  return fmt::format("{} has been removed or replaced", file.string());
}

/// Ends the process once a mount has changed its anchor. Any thread may use it.
class MountGuard {
 public:
  MountGuard(Fd table, const Site& site, const Part& part, const Place& first,
             std::function<void()> before_exit)
      : table_(std::move(table)),
        folder_(part.dir()),
        first_(first),
        inner_(site, part, first),
        before_exit_(std::move(before_exit)) {}

  /// It costs one `poll` while the table of mounts stays the same.
  void check() {
    // A change is reported once, so other threads must wait for the verdict.
    const std::scoped_lock lock(mutex_);
    pollfd change{.fd = table_.get(), .events = POLLPRI};
    if (::poll(&change, 1, 0) == 0) return;
    check_folder();
    if (const std::optional<std::string> point = inner_.find_change())
      end(fmt::format("a mount has changed what {} holds", *point));
  }

  void check_folder() const {
    const std::optional<Place> now = place_of(folder_);
    if (!now || now->mount == first_.mount || now->file == first_.file) return;
    end(fmt::format("a mount has made {} another folder", folder_.string()));
  }

  [[noreturn]] void end(const std::string& why) const {
    before_exit_();
    exit_saying(why);
  }

  [[nodiscard]] std::uint64_t digest() const { return inner_.digest(); }

 private:
  std::mutex mutex_;
  Fd table_;
  Path folder_;
  Place first_;
  InnerMounts inner_;
  std::function<void()> before_exit_;
};

/// Never freed, since threads may save while the process exits.
std::atomic<MountGuard*> the_guard;

/// The part's folder must be the anchor.
Result<MountGuard*> start_guard(const Site& site, const Part& part,
                                std::function<void()> before_exit) {
  Fd table = TRY(open_file(mount_table, O_RDONLY));
  const std::optional<Place> first = place_of(anchored(part.dir()).path());
  if (!first) return fail_errno("cannot examine {}", part.dir().string());
  auto* guard = new MountGuard(std::move(table), site, part, *first, std::move(before_exit));
  the_guard = guard;
  guard_mounts(site.control_folder(), [guard] { guard->check(); });
  return guard;
}

void watch(const Fd& mounts, MountGuard* guard, FileWatch lock) {
  block_signals();
  pollfd change{.fd = mounts.get(), .events = POLLPRI};
  while (TEMP_FAILURE_RETRY(::poll(&change, 1, look_period_ms)) >= 0 &&
         (change.revents & POLLNVAL) == 0) {
    guard->check();
    guard->check_folder();
    if (lock.has_gone()) guard->end(has_been_removed(lock.path()));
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
  if (has_gone()) exit_saying(has_been_removed(path_));
}

Result<> exit_if_folder_goes(const Site& site, const Part& part,
                             std::function<void()> before_exit) {
  Fd mounts = TRY(open_file(mount_table, O_RDONLY));
  anchor_folder(part.dir(), TRY(open_file(part.dir(), O_PATH | O_DIRECTORY)));
  MountGuard* guard = TRY(start_guard(site, part, std::move(before_exit)));
  std::thread(watch, std::move(mounts), guard, FileWatch(lock_file(part))).detach();
  return {};
}

std::uint64_t digest_of_mounts() {
  const MountGuard* guard = the_guard.load();
  return guard == nullptr ? 0 : guard->digest();
}

Result<> share_parents_folder(const Site& site, const Part& part, Fd folder, std::uint64_t mounts) {
  anchor_folder(part.dir(), std::move(folder));
  if (TRY(start_guard(site, part, [] {}))->digest() == mounts) return {};
  return fail(EXDEV, "a mount has changed what {} holds", part.dir().string());
}

}  // namespace perdure::site
