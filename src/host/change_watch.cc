#include "host/change_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>
#include <deque>

#include "base/file_times.h"
#include "base/hash.h"
#include "host/paths.h"

namespace perdure::host {
namespace {

/// With those that have ended. A user's programs may share as few as 8,192.
constexpr int watches_max = 2048;
constexpr std::uint32_t name_change =
    IN_ATTRIB | IN_CREATE | IN_DELETE | IN_MOVE | IN_DELETE_SELF | IN_MOVE_SELF;
constexpr std::uint32_t any_change = name_change | IN_MODIFY;
/// Times are coarse, so a file that has changed since may change again and look the same.
constexpr std::time_t settled_after_s = 2;

/// Another machine's changes make no events, and an overlay's pages are not written back by range.
bool shows_every_change(int fd) {
  struct statfs system{};
  return times_show_every_change(fd) && ::fstatfs(fd, &system) == 0 &&
         system.f_type != OVERLAYFS_SUPER_MAGIC;
}

bool shows_name_changes(int fd) {
  struct statfs system{};
  return times_show_every_change(fd) ||
         (::fstatfs(fd, &system) == 0 && system.f_type == TMPFS_MAGIC);
}

std::uint64_t hash_of(const std::vector<FileId>& files) {
  std::uint64_t hash = 0;
  for (const FileId& id : files) hash = hash64(id.device, hash64(id.inode, hash64(id.born, hash)));
  return hash;
}

/// After this, a store through any mapping of it sets its times.
bool write_back(int fd) {
  constexpr unsigned wholly =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  return ::sync_file_range(fd, 0, 0, wholly) == 0;
}

auto version_of(const struct stat& status) {
  return std::tuple(status.st_dev, status.st_ino, status.st_size, nanoseconds(status.st_ctim),
                    nanoseconds(status.st_mtim), nanoseconds(status.st_atim));
}

}  // namespace

std::shared_ptr<ChangeWatch> ChangeWatch::create() {
  Fd events(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  Fd mounts(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  if (!events || !mounts) return nullptr;
  return std::make_shared<ChangeWatch>(std::move(events), std::move(mounts));
}

ChangeWatch::WatchedReply ChangeWatch::answer(const calls::Operation& query, const Viewer& viewer) {
  Bounds bounds{.hidden = viewer.hidden.files()};
  std::optional<Grounds> grounds = Grounds{.hidden = hash_of(bounds.hidden)};
  bounds.on_step = [&](const Found& found) {
    if (grounds && !add_step(*grounds, found)) grounds.reset();
  };
  Reply reply = host::answer(query, viewer, std::move(bounds));
  const int error = reply.outcome.error();
  if ((error != 0 && error != ENOENT && error != ENOTDIR && error != EINVAL) ||
      (grounds && reply.to_pin && !write_back(reply.to_pin.get()))) {
    grounds.reset();
  }
  return {std::move(reply), std::move(grounds)};
}

std::optional<ChangeWatch::Grounds> ChangeWatch::watch_hidden(const HiddenPaths& hidden) {
  Grounds grounds;
  const auto paths = hidden.current();
  for (const Path& path : *paths) {
    const bool holds_links = path.filename() == private_links_in({});
    if (!add_way(grounds, holds_links ? path / "." : path)) return std::nullopt;
  }
  // A link may have come before its folder had a watch.
  if (*hidden.current() != *paths) return std::nullopt;
  std::ranges::sort(grounds.watches);
  grounds.watches.erase(std::ranges::unique(grounds.watches).begin(), grounds.watches.end());
  grounds.hidden = hash_of(hidden.files());
  return grounds;
}

bool ChangeWatch::add_way(Grounds& grounds, const Path& path) {
  Fd here(::open(".", O_PATH | O_CLOEXEC));
  std::deque<Path> names(path.begin(), path.end());
  for (int links = 0; !names.empty() && links <= links_max;) {
    const Path name = std::move(names.front());
    names.pop_front();
    if (name.empty()) continue;
    if (!name.is_absolute() &&
        !(shows_name_changes(here.get()) && add_watch(grounds, here.get(), name_change))) {
      return false;
    }
    Found next{.fd = Fd(::openat(here.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC))};
    if (!next.fd) return errno == ENOENT;
    if (::fstat(next.fd.get(), &next.status) != 0) return false;
    if (S_ISDIR(next.status.st_mode)) {
      here = std::move(next.fd);
      continue;
    }
    const Result<std::string> text = link_target(next);
    if (!text) return !S_ISLNK(next.status.st_mode);
    const Path target(*text);
    names.insert(names.begin(), target.begin(), target.end());
    ++links;
  }
  return names.empty();
}

bool ChangeWatch::add_step(Grounds& grounds, const Found& found) {
  // A link never changes, and its folder's watch tells of its times.
  if (S_ISLNK(found.status.st_mode)) return true;
  if (!shows_every_change(found.fd.get())) return false;
  if (!S_ISDIR(found.status.st_mode)) {
    grounds.path = found.path;
    grounds.status = found.status;
    // Whether a private file is a site's may depend on what is in another folder.
    return S_ISREG(found.status.st_mode) && (found.status.st_mode & S_IROTH) != 0 &&
           std::time(nullptr) > found.status.st_ctim.tv_sec + settled_after_s;
  }
  return add_watch(grounds, found.fd.get(), any_change);
}

bool ChangeWatch::add_watch(Grounds& grounds, int folder, std::uint32_t changes) {
  if (last_watch_ >= watches_max) return false;
  const std::string path = fmt::format("/proc/thread-self/fd/{}", folder);
  // Without IN_MASK_ADD, Linux clears an old watch's mask for a moment, and may drop an event.
  const int watch =
      ::inotify_add_watch(events_.get(), path.c_str(), changes | IN_MASK_ADD | IN_ONESHOT);
  if (watch > last_watch_) last_watch_ = watch;
  grounds.watches.push_back(watch);
  return watch >= 0;
}

bool ChangeWatch::catch_up() {
  std::array<pollfd, 2> news{{{events_.get(), POLLIN}, {mounts_.get(), POLLPRI}}};
  is_spent_ |=
      ::poll(news.data(), news.size(), 0) < 0 || news[1].revents != 0 || last_watch_ >= watches_max;
  if (news[0].revents == 0) return !is_spent_;

  std::array<char, 4096> bytes;
  ssize_t size = 0;
  while ((size = ::read(events_.get(), bytes.data(), bytes.size())) > 0) {
    inotify_event event{};
    for (std::size_t at = 0; std::cmp_less(at, size); at += sizeof event + event.len) {
      std::memcpy(&event, &bytes[at], sizeof event);
      is_spent_ |= (event.mask & IN_Q_OVERFLOW) != 0;
      ended_.insert(event.wd);
    }
  }
  is_spent_ |= errno != EAGAIN;
  return !is_spent_;
}

bool ChangeWatch::still_hold(const Grounds& grounds) const {
  if (std::ranges::any_of(grounds.watches, [&](int watch) { return ended_.contains(watch); }))
    return false;
  if (grounds.path.empty()) return true;
  // It fails where it would have to wait for the disk.
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED | RESOLVE_NO_SYMLINKS};
  const Fd file(
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, grounds.path.c_str(), &how, sizeof how)));
  struct stat status{};
  return file && ::fstat(file.get(), &status) == 0 &&
         version_of(status) == version_of(grounds.status);
}

}  // namespace perdure::host
