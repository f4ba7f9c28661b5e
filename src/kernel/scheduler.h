#pragma once

#include "kernel/system.h"

/// Threads take turns on one core, and switch only when the running one is stopped. Every choice
/// here follows from the records alone, so a replay makes the same ones.
namespace perdure::kernel {

/// Acts on timers, signals and blocked calls until none can move, the running thread's first. Then
/// chooses who runs next, and asks Outside for a wake at the nearest deadline.
void settle(System& system);

/// The thread that runs next, or null if all are blocked.
[[nodiscard]] Thread* chosen_thread(System& system);

/// True if something waits for the running thread to stop.
[[nodiscard]] bool others_are_waiting(System& system);

}  // namespace perdure::kernel
