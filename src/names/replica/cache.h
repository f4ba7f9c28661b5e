#pragma once

#include <vector>

#include "base/file.h"
#include "names/names.pb.h"

// A replica's copy of the table on its own disk: a checksum, then a Cache message. It lets a site
// restart without the control store.

namespace perdure::names {

/// Empty if the file is missing, damaged or newer, since all of it can be learnt again.
std::vector<Entry> load_cache(const Path& file);

/// Blocks. It leaves out addresses, which do not outlive a restart.
Result<> save_cache(const Path& file, std::vector<Entry> entries);

}  // namespace perdure::names
