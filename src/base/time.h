#pragma once

#include <chrono>

namespace perdure {

using Duration = std::chrono::nanoseconds;
/// A reading of one machine's monotonic clock. It means nothing on another, or after a restart.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

}  // namespace perdure
