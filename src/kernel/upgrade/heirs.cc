#include "kernel/upgrade/heirs.h"

#include <sys/syscall.h>

#include "kernel/deadlock.h"

namespace perdure::kernel {
namespace {

bool may_have_message(const Thread& thread) {
  return thread.has_dequeued || thread.legacy.is_likely;
}

bool is_suspect(const Thread& thread) {
  return may_have_message(thread) || thread.legacy.is_possible;
}

}  // namespace

void note_start(Thread& started, const Thread& starter) {
  started.legacy.starter = is_suspect(starter) ? starter.id : starter.legacy.starter;
  started.legacy.is_possible = starter.legacy.is_possible;
}

void name_heirs(System& system, const Thread& ended) {
  if (system.ending || !is_suspect(ended)) return;
  for (auto& [id, other] : system.threads()) {
    const bool is_started_by_it = other.legacy.starter == ended.id;
    other.legacy.is_likely |= is_started_by_it && may_have_message(ended);
    other.legacy.is_possible |= is_started_by_it || &other.process == &ended.process;
  }
}

BusyHeir busy_heir(System& system) {
  BusyHeir found = BusyHeir::none;
  for (const auto& [id, thread] : system.threads()) {
    if (waits_for_a_thread(thread) && thread.registers.rax == SYS_futex) continue;
    if (thread.legacy.is_likely) return BusyHeir::likely;
    const Thread* starter = system.find_thread(thread.legacy.starter);
    if (thread.legacy.is_possible || (starter != nullptr && starter->legacy.is_possible))
      found = BusyHeir::possible;
  }
  return found;
}

}  // namespace perdure::kernel
