#include "tests/storage/death.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>

namespace {

thread_local std::function<void(std::string_view)> on_return;

int after(std::string_view call, long result) {
  if (result >= 0 && on_return) on_return(call);
  return static_cast<int>(result);
}

}  // namespace

// These take the place of the C library's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int fallocate(int file, int mode, off_t offset, off_t size) {
  return after("fallocate", ::syscall(SYS_fallocate, file, mode, offset, size));
}
int linkat(int from, const char* old_name, int to, const char* name, int flags) noexcept {
  return after("linkat", ::syscall(SYS_linkat, from, old_name, to, name, flags));
}
ssize_t pwritev2(int file, const iovec* parts, int count, off_t offset, int flags) {
  return after("pwritev2", ::syscall(SYS_pwritev2, file, parts, count, offset, 0, flags));
}
int renameat2(int from, const char* old_name, int to, const char* name, unsigned flags) noexcept {
  return after("renameat2", ::syscall(SYS_renameat2, from, old_name, to, name, flags));
}
int unlinkat(int folder, const char* name, int flags) noexcept {
  return after("unlinkat", ::syscall(SYS_unlinkat, folder, name, flags));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace perdure::testing {

void lose_what_follows(const std::set<std::string_view>& calls, const Path& file,
                       const std::function<void()>& work) {
  std::optional<std::string> bytes;
  on_return = [&](std::string_view call) {
    if (!bytes && calls.contains(call)) bytes = read_file(file).value();
  };
  work();
  on_return = nullptr;
  ASSERT_TRUE(bytes);
  std::ofstream(file) << *bytes;
}

void die_after(std::string_view call, const std::function<void()>& last_step,
               const std::function<void()>& work) {
  const pid_t child = ::fork();
  if (child == 0) {
    on_return = [&](std::string_view returned) {
      if (returned != call) return;
      last_step();
      ::kill(::getpid(), SIGKILL);
    };
    work();
    ::_exit(0);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFSIGNALED(status));
}

}  // namespace perdure::testing
