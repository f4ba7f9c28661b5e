#pragma once

#include <cstddef>

namespace perdure {

/// PATH_MAX limits only what one system call is given, so relative steps can lead deeper. The whole
/// path of what they reach must be shorter than this.
inline constexpr std::size_t deep_path_bytes_max = 16 << 10;

}  // namespace perdure
