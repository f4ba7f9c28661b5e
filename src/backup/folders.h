#pragma once

#include <string>
#include <vector>

#include "base/file.h"
#include "base/lifetime.h"

namespace perdure::backup {

/// None if the folder is missing. A file system's own `lost+found` is left out.
Result<std::vector<std::string>> names_in(const Path& folder);

/// Removes the folder with all that is in it: now, and again when the Hold ends.
Hold use_as_scratch(const Path& folder);

/// Makes an empty folder as a lock, which it removes when the Hold ends. EBUSY if another has it.
Result<Hold> reserve_for_restore(const Path& folder);

}  // namespace perdure::backup
