#pragma once

#include <csignal>

namespace perdure {

/// Asks one thread for its stack. No thread may block it.
inline constexpr int stack_signal = SIGURG;

/// Leaves signals to other threads, but for this one's own faults and `stack_signal`.
void block_signals();

/// Gives this thread a second stack, so that a signal's handler can run after an overflow.
void add_signal_stack();

}  // namespace perdure
