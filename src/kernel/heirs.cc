#include "kernel/heirs.h"

#include <sys/syscall.h>

#include "kernel/deadlock.h"

namespace perdure::kernel {
namespace {

/// After that, a thread that is never at rest is taken for a heartbeat or the like.
constexpr Duration suspicion_max = 60s;

bool may_have_message(const Thread& thread) {
  return thread.has_dequeued || thread.legacy.is_likely;
}

}  // namespace

void note_start(Thread& started, const Thread& starter) {
  started.legacy.starter = may_have_message(starter) ? starter.id : starter.legacy.starter;
}

void name_heirs(System& system, const Thread& ended) {
  if (!may_have_message(ended) || system.ending) return;
  const Duration until = system.outside().time.last_clocks().running + suspicion_max;
  for (auto& [id, other] : system.threads()) {
    if (other.legacy.starter == ended.id) other.legacy.is_likely = true;
    if (&other.process == &ended.process) other.legacy.possible_until = until;
  }
}

BusyHeir busy_heir(System& system) {
  BusyHeir found = BusyHeir::none;
  for (const auto& [id, thread] : system.threads()) {
    if (waits_for_a_thread(thread) && thread.registers.rax == SYS_futex) continue;
    if (thread.legacy.is_likely) return BusyHeir::likely;
    if (system.outside().time.last_clocks().running < thread.legacy.possible_until) {
      found = BusyHeir::possible;
    }
  }
  return found;
}

}  // namespace perdure::kernel
