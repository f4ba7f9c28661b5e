#pragma once

#include <cstdint>
#include <ostream>

namespace perdure::lab {

/// Writes the distances between random places, for solver.py. Each place has a row of 32-bit
/// numbers: its distance along a grid to every place, and then its two coordinates.
void write_matrix(std::ostream& out, int places, std::uint64_t seed);

}  // namespace perdure::lab
