#pragma once

#include <cstdint>

#include "kernel/system.h"

namespace perdure::kernel {

/// Runs the handler of the thread's system call once. If that finishes, or a signal cuts it short,
/// the thread leaves the call. True unless it is blocked exactly where it was.
bool attempt_system_call(System& system, Thread& thread);

/// A hash of the call that the thread's registers hold, and of its arguments.
[[nodiscard]] std::uint64_t fingerprint_system_call(System& system, Thread& thread);

}  // namespace perdure::kernel
