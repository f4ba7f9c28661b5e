#pragma once

#include "base/file.h"
#include "base/id.h"

// A pinned server notes in its folder which database file it last served. A copy has another file.

namespace perdure::serving {

/// Whether the folder is a copy of one that has served that volume, and has not served itself.
Result<bool> is_unserved_copy(const Path& folder, VolumeId volume);

/// Call it once the volume's shard has logged a start.
Result<> note_served(const Path& folder, VolumeId volume);

}  // namespace perdure::serving
