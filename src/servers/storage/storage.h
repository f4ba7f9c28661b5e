#pragma once

#include <vector>

#include "kit/server.h"

namespace perdure::servers {

/// Files and folders. They are plain files under `root`, or under files/ in the server's own
/// `folder` if `root` is empty. No caller can reach `folder` itself, or anything in `hidden`.
Result<kit::Program> open_storage(const Path& folder, const Path& root = {},
                                  std::vector<Path> hidden = {});

}  // namespace perdure::servers
