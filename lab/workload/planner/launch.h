#pragma once

#include <csignal>
#include <cstdint>
#include <span>

#include "lab/workload/settings.h"

namespace perdure::lab::planner {

/// What a planner is started with.
struct Launch {
  Settings settings;
  std::uint32_t process = 0;
  /// Not 0 once SIGTERM has come.
  const volatile std::sig_atomic_t& stop;

  /// From the KEY=VALUE words and PERDURE_INDEX. It catches SIGTERM, and exits on an error.
  static Launch read(std::span<char*> words);
};

}  // namespace perdure::lab::planner
