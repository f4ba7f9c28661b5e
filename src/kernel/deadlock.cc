#include "kernel/deadlock.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "kernel/signals/sending.h"
#include "kernel/upgrade/upgrade_point.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Many programs handle SIGINT or SIGTERM only so that they can end.
bool waits_for_orders(const Thread& thread) {
  const std::uint64_t call = thread.registers.rax;
  if (!thread.progress || thread.id != thread.process.id) return false;
  return std::ranges::any_of(std::array{SIGHUP, SIGUSR1, SIGUSR2}, [&](int signal) {
    if (call == SYS_rt_sigtimedwait) return (thread.mask & signal_bit(signal)) != 0;
    return (call == SYS_pause || call == SYS_rt_sigsuspend) &&
           disposition(thread.process, signal) == Disposition::handle;
  });
}

bool watches_for_resumes(const Process& process) {
  return std::ranges::any_of(process.descriptors.entries(), [](const auto& entry) {
    return entry.second.file->kind() == "resumed";
  });
}

bool waits_for_outside(const System& system, const Thread& thread) {
  if (system.has(quirk::daemons_are_deadlocked)) return false;
  if (thread.process.stopped) return (system.operators_signals & stopping_signals) != 0;
  return waits_at_point(thread) || waits_for_orders(thread) || watches_for_resumes(thread.process);
}

}  // namespace

bool waits_for_a_thread(const Thread& thread) {
  const std::uint64_t call = thread.registers.rax;
  return thread.progress && thread.progress->repeated_attempt && !thread.progress->deadline &&
         (call == SYS_futex || call == SYS_wait4 || call == SYS_waitid);
}

bool is_deadlocked(System& system) {
  return !system.schedule.wake_at && !system.outside().calls.awaits_answer() &&
         std::ranges::none_of(system.threads(), [&](const auto& entry) {
           return entry.second.can_run() || waits_for_outside(system, entry.second);
         });
}

}  // namespace perdure::kernel
