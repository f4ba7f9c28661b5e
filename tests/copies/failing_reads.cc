#include "tests/copies/failing_reads.h"

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdarg>
#include <mutex>

namespace perdure::testing {
namespace {

struct Plan {
  std::string folder;
  int first = 0;
  int count = 0;
  int calls = 0;
  std::string struck;
};

std::atomic<bool> is_armed = false;
std::mutex mutex;

Plan& plan() {
  static Plan one;
  return one;
}

/// `name` is relative to `fd`, unless it is absolute.
bool fails(const char* call, int fd, const char* name = "") {
  if (!is_armed) return false;
  const int saved = errno;
  std::error_code ignored;
  const Path path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), ignored) / name;
  const std::scoped_lock lock(mutex);
  Plan& now = plan();
  const bool counts = path.native().starts_with(now.folder);
  if (counts) ++now.calls;
  const bool is_hit = counts && now.calls >= now.first && now.calls - now.first < now.count;
  if (is_hit && now.struck.empty()) now.struck = fmt::format("{} of {}", call, path.string());
  errno = is_hit ? EIO : saved;
  return is_hit;
}

int open_unless_it_fails(int folder, const char* name, int flags, va_list rest) {
  // NOLINTNEXTLINE(clang-analyzer-valist.Uninitialized)
  const mode_t mode = (flags & (O_CREAT | O_TMPFILE)) != 0 ? va_arg(rest, mode_t) : 0;
  if (fails("open", folder, name)) return -1;
  return static_cast<int>(::syscall(SYS_openat, folder, name, flags, mode));
}

int examine(int folder, const char* name, void* status, int flags) {
  if (fails("stat", folder, name)) return -1;
  return static_cast<int>(::syscall(SYS_newfstatat, folder, name, status, flags));
}

}  // namespace

FailingReads::FailingReads(const Path& folder, int first, int count) {
  plan() = {.folder = std::filesystem::canonical(folder), .first = first, .count = count};
  is_armed = true;
}

FailingReads::~FailingReads() { is_armed = false; }

std::string FailingReads::struck()
    const {  // NOLINT(readability-convert-member-functions-to-static)
  const std::scoped_lock lock(mutex);
  return plan().struck;
}

}  // namespace perdure::testing

using perdure::testing::examine;
using perdure::testing::fails;
using perdure::testing::open_unless_it_fails;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp)
extern "C" {

int open(const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int fd = open_unless_it_fails(AT_FDCWD, name, flags, rest);
  va_end(rest);
  return fd;
}

int openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int fd = open_unless_it_fails(folder, name, flags, rest);
  va_end(rest);
  return fd;
}

int stat(const char* name, struct stat* status) { return examine(AT_FDCWD, name, status, 0); }

int stat64(const char* name, struct stat64* status) { return examine(AT_FDCWD, name, status, 0); }

int statx(int folder, const char* name, int flags, unsigned mask, struct statx* status) {
  if (fails("statx", folder, name)) return -1;
  return static_cast<int>(::syscall(SYS_statx, folder, name, flags, mask, status));
}

int access(const char* name, int mode) {
  if (fails("access", AT_FDCWD, name)) return -1;
  return static_cast<int>(::syscall(SYS_access, name, mode));
}

ssize_t read(int fd, void* data, size_t size) {
  return fails("read", fd) ? -1 : ::syscall(SYS_read, fd, data, size);
}

ssize_t pread64(int fd, void* data, size_t size, off64_t offset) {
  return fails("read", fd) ? -1 : ::syscall(SYS_pread64, fd, data, size, offset);
}

dirent* readdir(DIR* folder) {
  static const auto real = reinterpret_cast<decltype(&readdir)>(::dlsym(RTLD_NEXT, "readdir"));
  return fails("listing", ::dirfd(folder)) ? nullptr : real(folder);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp)
