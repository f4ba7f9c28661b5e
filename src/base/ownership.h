#pragma once

#include "base/file.h"

namespace perdure {

/// Fails with EPERM if this process is root's and `path` is another user's. That user's site could
/// not read what root saved there. A missing `path` passes.
Result<> check_root_may_write(const Path& path);

}  // namespace perdure
