#pragma once

#include <array>
#include <string_view>

namespace perdure::lab {

inline constexpr std::string_view noise_program = "perdure-lab-noise";
/// Its first argument. Any other word makes it a quiet neighbour.
inline constexpr std::array<std::string_view, 8> noise_kinds{
    "fork", "tmp", "map", "mappings", "listing", "random", "threads", "journal"};

}  // namespace perdure::lab
