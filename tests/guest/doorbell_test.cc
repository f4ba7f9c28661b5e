#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>
#include <utility>

#include "tests/guest/fixture.h"

namespace {

thread_local bool interrupts_next_answer = false;

}  // namespace

/// Linux fails an answer so if a signal comes while it waits for the listener's lock, whatever the
/// handler's flags. No test can make that wait happen.
extern "C" int ioctl(int fd, unsigned long request, ...) noexcept {
  std::va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  if (request == SECCOMP_IOCTL_NOTIF_SEND && std::exchange(interrupts_next_answer, false)) {
    errno = EINTR;
    return -1;
  }
  return static_cast<int>(::syscall(SYS_ioctl, fd, request, argument));
}

namespace perdure::guest {
namespace {

using DoorbellTest = GuestTest;

TEST_F(DoorbellTest, AProgramGoesOnThoughASignalInterruptsTheNodesAnswer) {
  load_code("\x0f\x05\x48\x89\xc7\x0f\x05");  // syscall; mov %rax, %rdi; syscall
  space->registers().rax = SYS_getpid;
  run();
  space->registers().rax = 77;

  interrupts_next_answer = true;
  space->resume();

  ASSERT_FALSE(std::exchange(interrupts_next_answer, false));
  ASSERT_TRUE(await_stop(60s));
  EXPECT_EQ(space->registers().rdi, 77);
}

}  // namespace
}  // namespace perdure::guest
