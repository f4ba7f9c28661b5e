#pragma once

#include "base/file.h"

namespace perdure::site {

/// Fails if other tools would take this for something else than a path on this machine: a URL,
/// HOST:PATH, `-`, or a `~` that no shell has expanded. Taken at its word, it would put the data
/// where nobody looks for it. One that starts with `./` or `/` always passes.
Result<> check_is_local_path(const Path& typed);

}  // namespace perdure::site
