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
/// that `list_hidden` comes to name. A folder that holds an owned volume is served as that.
Result<kit::Program> open_storage(const Path& folder, const Path& root = {},
                                  std::vector<Path> hidden = {}, ListHidden list_hidden = nullptr);

/// The same operations on an owned volume, whose files no other program can reach.
Result<kit::Program> open_owned_storage(const Path& folder);
[[nodiscard]] bool is_owned_storage(const Path& folder);

/// Makes `target`, which must be missing or empty, the folder of an owned volume with the files,
/// the volume ID, the handles and the locks of `source`. The other arguments are as above.
///
/// No server may use `source`, which is left as a start and a stop of one would leave it. `target`
/// appears only once it is whole and synced, so after an interruption this can simply run again.
Result<> convert_storage(const Path& source, const Path& root, const Path& target,
                         std::vector<Path> hidden = {});

}  // namespace perdure::servers
