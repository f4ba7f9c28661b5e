#pragma once

#include <string_view>

namespace perdure::stub {

/// The stub's ELF file, which every node carries inside its own.
[[nodiscard]] std::string_view executable();

}  // namespace perdure::stub
