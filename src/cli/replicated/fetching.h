#pragma once

#include "site/context.h"

namespace perdure::cli {

/// Fetches the most complete copy of a replicated volume, whose server must not run, and puts it in
/// `folder` as a pinned server's data. `server.db` appears last. Gives false if no member has a
/// whole copy.
Result<bool> fetch_volume(const site::Context& context, const site::Part& server, VolumeId volume,
                          const Path& folder);

}  // namespace perdure::cli
