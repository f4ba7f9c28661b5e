#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace perdure::kernel {

/// Linux reads no more of a file than this for its #! line.
inline constexpr std::size_t script_line_bytes_max = 255;

/// The interpreter and its one optional argument, or nothing if `start` does not begin a script.
[[nodiscard]] Result<std::vector<std::string>> parse_script_line(std::string_view start);

}  // namespace perdure::kernel
