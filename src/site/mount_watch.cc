#include "site/mount_watch.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>
#include <thread>
#include <tuple>

#include "base/threads.h"
#include "site/diagnosis/last_words.h"
#include "site/part_folder.h"

namespace perdure::site {
namespace {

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

[[noreturn]] void exit_saying(const std::string& why) {
  std::ignore = write_all(STDERR_FILENO, fmt::format("perdure: {}; start this part again\n", why));
  record_ending(Ending::failed);
  ::_exit(1);
}

void watch(const Fd& mounts, const Path& folder, const Place& first, FileWatch lock,
           const std::function<void()>& before_exit) {
  block_signals();
  pollfd change{.fd = mounts.get(), .events = POLLPRI};
  while (TEMP_FAILURE_RETRY(::poll(&change, 1, look_period_ms)) >= 0 &&
         (change.revents & POLLNVAL) == 0) {
    const std::optional<Place> now = place_of(folder);
    if (now && now->mount != first.mount && now->file != first.file) {
      before_exit();
      exit_saying(fmt::format("a mount has made {} another folder", folder.string()));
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

Result<> exit_if_folder_goes(const Part& part, std::function<void()> before_exit) {
  Fd mounts = TRY(open_file("/proc/self/mountinfo", O_RDONLY));
  const std::optional<Place> first = place_of(part.dir());
  if (!first) return fail_errno("cannot examine {}", part.dir().string());
  std::thread(watch, std::move(mounts), part.dir(), *first, FileWatch(lock_file(part)),
              std::move(before_exit))
      .detach();
  return {};
}

}  // namespace perdure::site
