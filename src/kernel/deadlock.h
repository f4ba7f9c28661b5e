#pragma once

#include "kernel/system.h"

namespace perdure::kernel {

/// It waits with no timeout for another thread, or for a child's end.
[[nodiscard]] bool waits_for_a_thread(const Thread& thread);

/// Its processes wait only for each other.
[[nodiscard]] bool is_deadlocked(System& system);

}  // namespace perdure::kernel
