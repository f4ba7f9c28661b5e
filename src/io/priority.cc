#include "io/priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace perdure::io {

Priority Priority::of(pid_t thread) {
  Priority found;
  ::syscall(SYS_sched_getattr, thread, &found, sizeof found, 0);
  return found;
}

void Priority::give_to(pid_t thread) const {
  if (size != 0) ::syscall(SYS_sched_setattr, thread, this, 0);
}

void take_short_slices() {
  constexpr std::uint64_t reset_on_fork = 1;
  Priority own = Priority::of(0);
  // The flag would take from what it starts a priority that the operator gave to the whole part.
  const bool is_favoured = own.nice < 0 && (own.flags & reset_on_fork) == 0;
  if (own.policy != SCHED_OTHER || is_favoured) return;
  own.flags |= reset_on_fork;
  own.slice_ns = Duration(100us).count();
  own.give_to(0);
}

void share_priority(Worker& worker) {
  // Otherwise the thread has inherited it.
  if ((::sched_getscheduler(0) & SCHED_RESET_ON_FORK) == 0) return;
  worker.run([nice = ::getpriority(PRIO_PROCESS, 0)] { ::setpriority(PRIO_PROCESS, 0, nice); },
             [] {});
}

}  // namespace perdure::io
