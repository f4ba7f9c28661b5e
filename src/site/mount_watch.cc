#include "site/mount_watch.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <optional>
#include <thread>
#include <tuple>

namespace perdure::site {
namespace {

struct Place {
  std::uint64_t mount = 0;
  std::tuple<std::uint32_t, std::uint32_t, std::uint64_t> folder;
};

std::optional<Place> place_of(const Path& folder) {
  struct statx status{};
  if (::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_MNT_ID, &status) != 0) return {};
  return Place{status.stx_mnt_id, {status.stx_dev_major, status.stx_dev_minor, status.stx_ino}};
}

void watch(const Fd& mounts, const Path& folder, const Place& first) {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  pollfd change{.fd = mounts.get(), .events = POLLPRI};
  while (TEMP_FAILURE_RETRY(::poll(&change, 1, -1)) > 0 && (change.revents & POLLNVAL) == 0) {
    const std::optional<Place> now = place_of(folder);
    if (!now || now->mount == first.mount || now->folder == first.folder) continue;
    // An orderly end would write there too.
    std::ignore = write_all(
        STDERR_FILENO,
        fmt::format("perdure: a mount has made {} another folder; start this part again\n",
                    folder.string()));
    ::_exit(1);
  }
}

}  // namespace

Result<> exit_if_folder_is_remounted(const Part& part) {
  Fd mounts = TRY(open_file("/proc/self/mountinfo", O_RDONLY));
  const std::optional<Place> first = place_of(part.dir());
  if (!first) return fail_errno("cannot examine {}", part.dir().string());
  std::thread(watch, std::move(mounts), part.dir(), *first).detach();
  return {};
}

}  // namespace perdure::site
