#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "kit/server.h"
#include "servers/storage/pinned/holders/custody.h"

namespace perdure::servers {

/// What no caller may reach in a folder of the host. These are asked at each look at a path, on any
/// thread, and either may be null.
struct Secrets {
  /// The paths that are to be hidden by now.
  std::function<std::shared_ptr<const std::vector<Path>>()> list;
  /// Whether this entry of an open folder is to be, wherever that is.
  std::function<bool(int folder, const std::string& name)> recognise;
};

/// Files and folders. They are plain files under `root`, or under files/ in the server's own
/// `folder` if `root` is empty. No caller can reach `folder` itself, or anything in `hidden`, or
/// that is among `secrets`. A folder that holds an owned volume is served as that.
Result<kit::Program> open_storage(const Path& folder, const Path& root = {},
                                  std::vector<Path> hidden = {}, Secrets secrets = {},
                                  storage::LaunchCustodian launch_custodian = {});

/// The same operations on an owned volume, whose files no other program can reach.
Result<kit::Program> open_owned_storage(const Path& folder);
Result<bool> is_owned_storage(const Path& folder);

/// Fails with EBUSY if another program has changed the files since they were copied. While it
/// exists, their server's database is open, and its callers' locks are held on the host.
using CheckUnchanged = std::move_only_function<Result<>()>;

/// Makes `target`, which must be missing or empty, the folder of an owned volume with the files,
/// the volume ID, the handles and the locks of `source`. The other arguments are as above.
///
/// No server may use `source`, which is left as a start and a stop of one would leave it. `target`
/// appears only once it is whole and synced, so after an interruption this can simply run again.
Result<CheckUnchanged> convert_storage(const Path& source, const Path& root, const Path& target,
                                       std::vector<Path> hidden = {});

}  // namespace perdure::servers
