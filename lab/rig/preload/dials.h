#pragma once

#include <cstdint>

namespace perdure::lab {

/// What the preloaded library does to a machine's programs. The lab turns these while they run.
struct Dials {
  /// Added to the wall clock.
  std::int64_t clock_shift_s = 0;
  /// Unless 0, fsync and fdatasync do nothing and fail with this error.
  std::int64_t sync_error = 0;
};

inline constexpr const char* preload_library = "libperdure-lab-preload.so";
/// Names a file that holds one Dials.
inline constexpr const char* dials_variable = "PERDURE_LAB_DIALS";

}  // namespace perdure::lab
