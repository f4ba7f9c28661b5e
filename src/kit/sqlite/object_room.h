#pragma once

#include "base/file.h"

/// Objects share their disk with a node's store, and leave the last of it to that.
namespace perdure::kit::sqlite {

/// How much an allocation may take on the disk of that folder.
[[nodiscard]] Result<std::uint64_t> allocatable_bytes(const Path& folder);
/// Whether no object may get a new file there.
[[nodiscard]] bool lacks_inodes(const Path& folder);

}  // namespace perdure::kit::sqlite
