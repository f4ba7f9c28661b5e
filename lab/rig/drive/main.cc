// perdure-lab-drive
//
// Serves one disk image through FUSE, at the speed that the lab sets. The machine's loop device
// lies on top, so everything that its file system does is held up: syncs, writeback, the journal
// and reads. A cgroup would miss some of those. It ends when the loop device lets go.

#define FUSE_USE_VERSION 312

#include <fmt/format.h>
#include <fuse.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <mutex>
#include <thread>

#include "lab/rig/drive/speed.h"

namespace perdure::lab {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t request_bytes_max = 1 << 20;

/// The image bypasses the host's cache, which takes an aligned buffer.
char* buffer() {
  alignas(4096) thread_local std::array<char, request_bytes_max> bytes;
  return bytes.data();
}

DiskSpeed speed_now() {
  DiskSpeed speed;
  if (::pread(drive_fd::speed, &speed, sizeof speed, 0) != sizeof speed) std::abort();
  return speed;
}

Clock::duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

/// Requests take turns for their bytes, and then wait out the delay side by side.
void take_time(std::size_t bytes) {
  DiskSpeed speed;
  while ((speed = speed_now()).stalled) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  Clock::time_point done = Clock::now();
  if (speed.mib_per_s > 0) {
    static std::mutex mutex;
    static Clock::time_point busy_until;
    const std::scoped_lock lock(mutex);
    const double mib = static_cast<double>(bytes) / (1 << 20);
    done = busy_until = std::max(done, busy_until) + from_seconds(mib / speed.mib_per_s);
  }
  std::this_thread::sleep_until(done + from_seconds(speed.delay_ms / 1000));
}

int result_of(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }

int on_getattr(const char*, struct stat* status, fuse_file_info*) {
  return result_of(::fstat(drive_fd::image, status));
}

int on_read(const char*, char* bytes, std::size_t size, off_t offset, fuse_file_info*) {
  if (size > request_bytes_max) return -EINVAL;
  take_time(size);
  const int count = result_of(::pread(drive_fd::image, buffer(), size, offset));
  if (count > 0) std::memcpy(bytes, buffer(), count);
  return count;
}

int on_write(const char*, const char* bytes, std::size_t size, off_t offset, fuse_file_info*) {
  if (size > request_bytes_max) return -EINVAL;
  take_time(size);
  std::memcpy(buffer(), bytes, size);
  return result_of(::pwrite(drive_fd::image, buffer(), size, offset));
}

/// Discards and zeroed ranges arrive as this.
int on_fallocate(const char*, int mode, off_t offset, off_t size, fuse_file_info*) {
  return result_of(::fallocate(drive_fd::image, mode, offset, size));
}

void* on_init(fuse_conn_info* connection, fuse_config*) {
  connection->max_write = request_bytes_max;
  connection->max_background = 256;
  return nullptr;
}

int serve() {
  // Whoever leaves the lab's mounts last unmounts them, and this program would wait for itself.
  if (::setns(drive_fd::host_mounts, CLONE_NEWNS) != 0) {
    fmt::print(stderr, "perdure-lab starts this program itself; see perdure-lab --help\n");
    return 2;
  }
  ::setsid();
  // So that its allocations never wait for the writeback that it is serving.
  ::prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);
  const fuse_operations operations{.getattr = on_getattr,
                                   .read = on_read,
                                   .write = on_write,
                                   .init = on_init,
                                   .fallocate = on_fallocate};
  std::array<std::string, 4> words{"perdure-lab-drive", "-f",
                                   "-omax_threads=16,max_idle_threads=16",
                                   fmt::format("/dev/fd/{}", drive_fd::fuse)};
  std::array<char*, words.size()> arguments{};
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  return fuse_main(arguments.size(), arguments.data(), &operations, nullptr);
}

}  // namespace
}  // namespace perdure::lab

int main() { return perdure::lab::serve(); }
