#include "tests/storage/death.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

namespace {

thread_local std::function<void(std::string_view)> on_entry;
thread_local std::function<void(std::string_view)> on_return;

template <typename... Arguments>
int watch(std::string_view call, long number, Arguments... arguments) {
  if (on_entry) on_entry(call);
  const long result = ::syscall(number, arguments...);
  if (result >= 0 && on_return) on_return(call);
  return static_cast<int>(result);
}

void die_at(std::function<void(std::string_view)>& hook, const std::set<std::string_view>& calls,
            const std::function<void()>& last_step, const std::function<void()>& work) {
  const pid_t child = ::fork();
  if (child == 0) {
    hook = [&](std::string_view call) {
      if (!calls.contains(call)) return;
      if (last_step) last_step();
      ::kill(::getpid(), SIGKILL);
    };
    work();
    ::_exit(0);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFSIGNALED(status));
}

}  // namespace

// These take the place of the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int fallocate(int file, int mode, off_t offset, off_t size) {
  return watch("fallocate", SYS_fallocate, file, mode, offset, size);
}
int ftruncate(int file, off_t size) noexcept {
  return watch("ftruncate", SYS_ftruncate, file, size);
}
int linkat(int from, const char* old_name, int to, const char* name, int flags) noexcept {
  return watch("linkat", SYS_linkat, from, old_name, to, name, flags);
}
ssize_t pwritev2(int file, const iovec* parts, int count, off_t offset, int flags) {
  return watch("pwritev2", SYS_pwritev2, file, parts, count, offset, 0, flags);
}
int renameat2(int from, const char* old_name, int to, const char* name, unsigned flags) noexcept {
  return watch("renameat2", SYS_renameat2, from, old_name, to, name, flags);
}
int unlinkat(int folder, const char* name, int flags) noexcept {
  return watch(flags == AT_REMOVEDIR ? "rmdir" : "unlink", SYS_unlinkat, folder, name, flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace perdure::testing {

void die_before(const std::set<std::string_view>& calls, const std::function<void()>& last_step,
                const std::function<void()>& work) {
  die_at(on_entry, calls, last_step, work);
}

void die_after(const std::set<std::string_view>& calls, const std::function<void()>& last_step,
               const std::function<void()>& work) {
  die_at(on_return, calls, last_step, work);
}

}  // namespace perdure::testing
