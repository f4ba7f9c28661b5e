#pragma once

#include <optional>

#include "kernel/system.h"

/// The timers that send signals: those of setitimer(2) and timer_create(2).
namespace perdure::kernel {

/// A timer that signalled more often would leave the program no time between its handlers. Its
/// other expiries count as overruns.
inline constexpr Duration signal_interval_min = std::chrono::microseconds(100);

/// Reads the clock on which the timer counts down: its base, or else a CPU clock.
[[nodiscard]] Duration read_timer_clock(System& system, const Timer& timer);

/// Sends the signals of those that have expired, and output whose cork has. True if there were any.
bool fire_timers(System& system);

/// When the timer may next expire, while `running` runs. That may be null.
[[nodiscard]] std::optional<Deadline> next_check(const Timer& timer, const Thread* running,
                                                 const outside::Clocks& now);

}  // namespace perdure::kernel
