#include "guest/doorbell.h"

#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "io/expected_waker.h"

namespace perdure::guest {
namespace {

// From Linux 6.6's <linux/seccomp.h>, which Debian 12 lacks.
constexpr unsigned long set_flags = SECCOMP_IOW(4, __u64);
constexpr std::uint64_t sync_wake_up = 1;

/// A signal can interrupt it whatever the handler's flags, and the stub would not ring again.
bool send(int listener, seccomp_notif_resp reply) {
  return TEMP_FAILURE_RETRY(::ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply)) == 0;
}

}  // namespace

bool Doorbell::wait(Duration patience) {
  pollfd watched{.fd = fd(), .events = POLLIN};
  const timespec timeout{patience / 1s, patience % 1s / 1ns};
  ::ppoll(&watched, 1, &timeout, nullptr);
  events_ = watched.revents;
  return events_ != 0;
}

Doorbell::Heard Doorbell::listen() {
  // Receiving would block if there had been no ring. One that was withdrawn since makes it fail.
  if (events_ == 0) wait(0s);
  const short events = std::exchange(events_, 0);
  if ((events & POLLHUP) != 0) return {Heard::Kind::death};
  seccomp_notif call{};
  if ((events & POLLIN) == 0 || ::ioctl(fd(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return {};
  return {call.data.nr == SYS_clone ? Heard::Kind::wish_for_thread : Heard::Kind::ring,
          static_cast<pid_t>(call.pid), call.id};
}

void Doorbell::answer(std::uint64_t ring, Cpu cpu) {
  if (std::exchange(cpu_, cpu) != cpu) {
    ::ioctl(fd(), set_flags, cpu == Cpu::same ? sync_wake_up : 0);
  }
  // It fails only if the stub is dead or frozen, and the next `listen` tells which.
  send(fd(), {.id = ring});
  io::expected_waker = cpu == Cpu::same ? fd() : -1;
}

bool Doorbell::grant(std::uint64_t wish) {
  // The filter has checked the flags, which are in a register and so cannot have changed.
  return send(fd(), {.id = wish, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
}

}  // namespace perdure::guest
