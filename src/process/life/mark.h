#pragma once

#include "base/id.h"

namespace perdure::process {

/// How many entries a life has recorded. Whatever depends on them waits for that mark's commit.
using Mark = Id<struct MarkTag>;

}  // namespace perdure::process
