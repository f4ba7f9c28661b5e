#pragma once

#include "names/names.pb.h"
#include "site/context.h"
#include "volumes/volumes.pb.h"

namespace perdure::cli {

/// Whether a copy that lacks the end of its log will do, if no node has a better one.
enum class Loss : std::uint8_t { refused, accepted };

/// Fetches the most complete copy of a replicated volume, whose server must not run, and puts it in
/// `folder` as a pinned server's data. `server.db` appears last. Gives false only if every node
/// says that it has no copy that will do.
Result<bool> fetch_volume(const site::Context& context, const site::Part& server, VolumeId volume,
                          const Path& folder, Loss loss);

/// If the bound volume's rebind never gave the nodes its data: the volume that it retired, of which
/// they may still have copies. Otherwise blank.
Result<volumes::Volume> find_predecessor(const site::Context& context, const site::Part& server,
                                         const names::Entry& bound);

}  // namespace perdure::cli
