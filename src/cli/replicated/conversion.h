#pragma once

#include "names/names.pb.h"
#include "site/context.h"

namespace perdure::cli {

/// Seeds the members of its shard from the folder of a pinned server, whose lock the caller holds.
/// The volume stays the same, and so do its handles. Once a quorum has whole copies, this renames
/// the folder, and gives its new path. The server is left stopped.
///
/// It changes none of the folder's data. If it is interrupted before the shard has heard of it, the
/// server is still pinned. After that, no server runs until this is repeated.
Result<Path> convert_server(const site::Context& context, const site::Part& server,
                            const names::Entry& bound);

}  // namespace perdure::cli
