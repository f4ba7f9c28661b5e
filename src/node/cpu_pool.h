#pragma once

#include <cstdint>

#include "base/time.h"

namespace perdure::node {

/// The cores that this process may run on, as of one instant. The counts are running totals.
struct CpuPool {
  /// The same for all processes that have just these cores, and the same quota.
  std::uint64_t id = 0;
  int cores = 0;
  /// In the kernel's ticks. Time that a hypervisor took is not idle.
  std::uint64_t all_ticks = 0;
  std::uint64_t idle_ticks = 0;
  std::uint64_t stolen_ticks = 0;
  /// Of the cgroup with the lowest limit, if that is below `cores`. Otherwise 0.
  double quota_cores = 0;
  Duration quota_used{};
};

[[nodiscard]] CpuPool sample_cpu_pool();

}  // namespace perdure::node
