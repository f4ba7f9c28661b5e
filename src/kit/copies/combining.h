#pragma once

#include <span>

#include "base/file.h"

namespace perdure::kit::copies {

/// Makes the new database `result` out of those of several copies at the same record, each of which
/// may have damaged pages. Copies lay their pages out differently, so it goes by rows. It fails
/// unless each row can be read from one of them.
Result<> combine_databases(std::span<const Path> damaged, const Path& result);

}  // namespace perdure::kit::copies
