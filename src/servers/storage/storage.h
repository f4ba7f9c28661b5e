#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "kit/server.h"

namespace perdure::servers {

/// Gives what is to be hidden by now. It is asked at each look at a path, on any thread.
using ListHidden = std::function<std::shared_ptr<const std::vector<Path>>()>;

/// Files and folders. They are plain files under `root`, or under files/ in the server's own
/// `folder` if `root` is empty. No caller can reach `folder` itself, or anything in `hidden`, or
/// that `list_hidden` comes to name.
Result<kit::Program> open_storage(const Path& folder, const Path& root = {},
                                  std::vector<Path> hidden = {}, ListHidden list_hidden = nullptr);

}  // namespace perdure::servers
