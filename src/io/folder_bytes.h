#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace perdure::io {

/// What a copy of that folder takes on a disk. A file that is removed meanwhile counts for nothing.
[[nodiscard]] Result<std::uint64_t> bytes_in(const std::filesystem::path& folder);

}  // namespace perdure::io
