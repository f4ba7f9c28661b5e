#include "io/priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace perdure::io {
namespace {

constexpr std::uint64_t reset_on_fork = 1;

}  // namespace

Priority Priority::of(pid_t thread) {
  Priority found;
  ::syscall(SYS_sched_getattr, thread, &found, sizeof found, 0);
  // That call leaves it out for a thread in the real-time class.
  if (found.policy == SCHED_FIFO) found.nice = ::getpriority(PRIO_PROCESS, thread);
  return found;
}

void Priority::give_to(pid_t thread) const {
  if (size != 0) ::syscall(SYS_sched_setattr, thread, this, 0);
}

void take_short_slices() {
  Priority own = Priority::of(0);
  // The flag would take from what it starts a priority that the operator gave to the whole part.
  const bool is_favoured = own.nice < 0 && (own.flags & reset_on_fork) == 0;
  if (own.policy != SCHED_OTHER || is_favoured) return;
  own.flags |= reset_on_fork;
  own.slice_ns = Duration(100us).count();
  own.give_to(0);
}

Hold favour(pid_t thread) {
  const Priority loop = Priority::of(::getpid());
  if (loop.nice >= 0 || (loop.flags & reset_on_fork) == 0) return {};
  const Priority usual = Priority::of(thread);
  Priority raised = usual;
  raised.nice = loop.nice / 2;
  raised.flags |= reset_on_fork;
  if (usual.nice <= raised.nice) return {};
  raised.give_to(thread);
  return Hold([thread, nice = usual.nice, raised = raised.nice] {
    if (::getpriority(PRIO_PROCESS, thread) == raised) ::setpriority(PRIO_PROCESS, thread, nice);
  });
}

void share_priority(Worker& worker) {
  // Otherwise the thread has inherited it.
  if ((::sched_getscheduler(0) & SCHED_RESET_ON_FORK) == 0) return;
  worker.run([nice = ::getpriority(PRIO_PROCESS, 0)] { ::setpriority(PRIO_PROCESS, 0, nice); },
             [] {});
}

}  // namespace perdure::io
