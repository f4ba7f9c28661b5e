#include "guest/host/doorbell.h"

#include <linux/seccomp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "guest/host/host_features.h"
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

Result<> Doorbell::watch_for_death(pid_t stub) {
  if (HostFeatures::get().listener_tells_of_death) return {};
  process_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, stub, 0)));
  if (process_) either_ = Fd(::epoll_create1(EPOLL_CLOEXEC));
  epoll_event readable{.events = EPOLLIN};
  for (const int source : {listener_.get(), process_.get()}) {
    if (!either_ || ::epoll_ctl(either_.get(), EPOLL_CTL_ADD, source, &readable) != 0)
      return fail_errno("cannot watch the host process");
  }
  return {};
}

bool Doorbell::wait(Duration patience) {
  std::array<pollfd, 2> watched{{{listener_.get(), POLLIN}, {process_.get(), POLLIN}}};
  const timespec timeout{patience / 1s, patience % 1s / 1ns};
  ::ppoll(watched.data(), process_ ? 2 : 1, &timeout, nullptr);
  events_ = watched[1].revents != 0 ? short{POLLHUP} : watched[0].revents;
  return events_ != 0;
}

Doorbell::Heard Doorbell::listen() {
  // Receiving would block if there had been no ring. One that was withdrawn since makes it fail.
  if (events_ == 0) wait(0s);
  const short events = std::exchange(events_, 0);
  if ((events & POLLHUP) != 0) return {Heard::Kind::death};
  seccomp_notif call{};
  if ((events & POLLIN) == 0 || ::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0)
    return {};
  return {call.data.nr == SYS_clone ? Heard::Kind::wish_for_thread : Heard::Kind::ring,
          static_cast<pid_t>(call.pid), call.id};
}

bool Doorbell::wake_on(Cpu cpu) {
  cpu_ = cpu;
  return ::ioctl(listener_.get(), set_flags, cpu == Cpu::same ? sync_wake_up : 0) == 0;
}

void Doorbell::answer(std::uint64_t ring, Cpu cpu) {
  if (cpu != cpu_) wake_on(cpu);
  // It fails only if the stub is dead or frozen, and the next `listen` tells which.
  send(listener_.get(), {.id = ring});
  io::expected_waker = cpu == Cpu::same ? fd() : -1;
}

bool Doorbell::grant(std::uint64_t wish) {
  // The filter has checked the flags, which are in a register and so cannot have changed.
  return send(listener_.get(), {.id = wish, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE});
}

}  // namespace perdure::guest
