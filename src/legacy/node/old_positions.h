#pragma once

#include <string>
#include <vector>

#include "base/file.h"
#include "names/names.pb.h"
#include "store/store.h"

namespace perdure::node {

/// What release 0.1.0 or 0.2.0 left on this node of servers' positions, for
/// legacy/volumes/import.h: in its logs, its fences and its table of names. The first call saves
/// that in `folder`, so call it before the store's first turn, in which a log may be trimmed. It
/// blocks.
[[nodiscard]] Result<std::string> keep_old_positions(const Path& folder, store::Store& store,
                                                     const std::vector<names::Entry>& table);

}  // namespace perdure::node
