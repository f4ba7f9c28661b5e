#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

namespace perdure {

/// This process's cgroup and those above it: in version 2, or else for a controller of version 1.
[[nodiscard]] std::vector<Path> own_cgroups(const std::string& controller = "");

/// A cgroup's limit on CPU time. Once its threads have used a period's, all wait for the next.
struct CpuQuota {
  /// The tightest one that applies to this process.
  [[nodiscard]] static std::optional<CpuQuota> find();

  Path group;
  double cores = 0;
};

}  // namespace perdure
