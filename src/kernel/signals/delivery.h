#pragma once

#include <optional>

#include "kernel/system.h"

namespace perdure::kernel {

/// The signal that the thread must act on next: pending, not blocked and not ignored. As on Linux,
/// a handler for a signal to the whole process runs in its first thread, unless that blocks it.
[[nodiscard]] std::optional<int> next_signal(System& system, const Thread& thread);
/// True if there is such a signal, or one that stops or continues its process.
[[nodiscard]] bool has_signal_to_act_on(System& system, const Thread& thread);

/// Those sent to the thread or to its process.
[[nodiscard]] SignalSet pending_signals(const Thread& thread);
/// Takes the lowest pending signal that is in `wanted`.
std::optional<siginfo_t> take_signal(const System& system, Thread& thread, SignalSet wanted);

/// Ends, stops or continues the process, or sets the thread up to run handlers. A thread in a
/// system call is left there, unless the signal is fatal. True if anything happened.
bool deliver_signals(System& system, Thread& thread);

}  // namespace perdure::kernel
