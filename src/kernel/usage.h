#pragma once

#include <sys/resource.h>

#include "kernel/system.h"

namespace perdure::kernel {

/// AT_CLKTCK is 100.
inline constexpr Duration clock_tick = std::chrono::milliseconds(10);

/// Looks at how much of the host's memory a living process holds, which costs a log entry, and
/// brings its peak up to date.
guest::Residence observe_residence(System& system, Process& process);

struct MemoryLevels {
  std::uint64_t total_bytes = 0;
  std::uint64_t free_bytes = 0;
};
/// Of the machine that the image sees. Each of these two costs a log entry.
[[nodiscard]] MemoryLevels measure_memory(System& system);
[[nodiscard]] Load::Averages measure_load(System& system);

[[nodiscard]] rusage to_rusage(CpuTime time, std::uint64_t peak_bytes);

}  // namespace perdure::kernel
