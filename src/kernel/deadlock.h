#pragma once

#include "kernel/system.h"

namespace perdure::kernel {

/// Its processes wait only for each other.
[[nodiscard]] bool is_deadlocked(System& system);

}  // namespace perdure::kernel
