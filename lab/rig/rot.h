#pragma once

#include <cstdint>
#include <string_view>

#include "base/file.h"

namespace perdure::lab {

/// Flips one bit in each file below `folder` whose name starts with `prefix`, anywhere before the
/// zeros that it may end with. Returns the number of files changed.
Result<int> flip_bits(const Path& folder, std::string_view prefix, std::uint64_t seed);

}  // namespace perdure::lab
