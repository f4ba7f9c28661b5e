#include "kernel/time/timers.h"

#include <algorithm>
#include <climits>

#include "kernel/limits.h"
#include "kernel/signals/sending.h"
#include "kernel/time/cpu_time.h"
#include "outside/cores.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// A timer on CPU time is looked at no more often than this, since each look is logged.
constexpr Duration check_interval_min = 1ms;

int capped(std::uint64_t overruns) {
  return static_cast<int>(std::min<std::uint64_t>(overruns, INT_MAX));
}

/// A timer has at most one signal pending. Further expiries count as its overruns.
void send_expiry(System& system, Process& process, int id, const Timer& timer,
                 std::uint64_t count) {
  if (id == cpu_limit_timer) return on_cpu_limit(system, process);
  if (timer.signal == 0) return;
  siginfo_t info = signal_from_kernel(timer.signal);
  if (id < 0) {
    std::ignore = send_signal(system, process, info);
    return;
  }
  Thread* thread = system.find_thread(timer.thread);
  if (timer.thread != 0 && thread == nullptr) return;
  for (siginfo_t& pending : thread != nullptr ? thread->pending : process.pending) {
    if (pending.si_code != SI_TIMER || pending.si_timerid != id) continue;
    pending.si_overrun = capped(pending.si_overrun + count);
    return;
  }
  info.si_code = SI_TIMER;
  info.si_timerid = id;
  info.si_ptr = reinterpret_cast<void*>(timer.value);
  info.si_overrun = capped(count - 1);
  send_timer_signal(system, process, thread, info);
}

/// CPU time passes no faster than running time on each core. So a timer on it is looked at when it
/// would have expired had it run without a break.
std::uint64_t expire(System& system, Timer& timer) {
  const outside::Clocks clocks = system.outside().time.last_clocks();
  const Duration running = clocks.running;
  if (!is_cpu_clock(timer.clock)) {
    if (running < timer.check_at) return 0;
    const std::uint64_t count = timer.countdown.expire(timer.countdown.now(clocks));
    if (count > 0 && !system.has(quirk::simple_timers))
      timer.check_at = running + signal_interval_min;
    return count;
  }
  if (!timer.countdown.next() || running < timer.check_at) return 0;
  const Duration now = read_timer_clock(system, timer);
  const std::uint64_t count = timer.countdown.expire(now);
  const Duration left =
      (timer.countdown.next().value_or(now) - now) / outside::cores_of(system.spec());
  timer.check_at = running + std::max(left, check_interval_min);
  return count;
}

}  // namespace

Duration read_timer_clock(System& system, const Timer& timer) {
  if (!is_cpu_clock(timer.clock)) return timer.countdown.now(system.outside().time.read_clocks());
  charge_cpu_time(system);
  return cpu_time_on(system, timer.clock).value_or(0ns);
}

bool fire_timers(System& system) {
  bool fired = system.unix_network().uncork_due(system.outside().time.last_clocks().running);
  for (auto& [process_id, process] : system.processes()) {
    for (auto& [id, timer] : process.timers) {
      const std::uint64_t count = expire(system, timer);
      if (count == 0) continue;
      send_expiry(system, process, id, timer, count);
      fired = true;
    }
  }
  return fired;
}

std::optional<Deadline> next_check(const Timer& timer, const Thread* running,
                                   const outside::Clocks& now) {
  const std::optional<Deadline> expiry = timer.countdown.deadline();
  if (!expiry) return std::nullopt;
  if (!is_cpu_clock(timer.clock)) {
    const bool must_rest = timer.check_at - now.running > std::max(expiry->left(now), 0ns);
    return must_rest ? Deadline{timer.check_at} : expiry;
  }
  if (running == nullptr || !is_moved_by(timer.clock, *running)) return std::nullopt;
  return Deadline{timer.check_at};
}

}  // namespace perdure::kernel
