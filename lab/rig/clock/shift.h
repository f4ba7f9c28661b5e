#pragma once

namespace perdure::lab {

inline constexpr const char* clock_library = "libperdure-lab-clock.so";
/// Names a file of one 64-bit number: the seconds that the library adds to the wall clock.
inline constexpr const char* clock_file_variable = "PERDURE_LAB_CLOCK";

}  // namespace perdure::lab
