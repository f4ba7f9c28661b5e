#pragma once

#include "kernel/syscall.h"

namespace perdure::kernel {

/// The futex operations of mutexes with priority inheritance. Turns are equal, so no priority is
/// passed on. What remains is that the word names its owner, and the kernel hands it over.
[[nodiscard]] bool is_priority_command(int command);
Reply use_priority_futex(const Syscall& call, Address word, int operation, Address deadline);

}  // namespace perdure::kernel
