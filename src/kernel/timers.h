#pragma once

#include <optional>

#include "kernel/system.h"

/// The timers that send signals: those of setitimer(2) and timer_create(2).
namespace perdure::kernel {

/// Reads the clock on which the timer counts down: running time, or else a CPU clock.
[[nodiscard]] Duration read_timer_clock(System& system, const Timer& timer);

/// Sends the signals of those that have expired. True if there were any.
bool fire_timers(System& system);

/// The running time at which the timer may next expire, while `running` runs. That may be null.
[[nodiscard]] std::optional<Duration> next_check(const Timer& timer, const Thread* running);

}  // namespace perdure::kernel
