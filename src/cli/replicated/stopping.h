#pragma once

#include <vector>

#include "site/context.h"

namespace perdure::cli {

/// Has the nodes stop the replicated servers among `parts` until the next `up` that includes them,
/// and gives the count of those that were not stopped already.
Result<std::size_t> stop_replicated(const site::Context& context,
                                    const std::vector<site::Part>& parts);

/// The same while all nodes are starting, when none can list its servers yet. It waits for the
/// volume shards.
Result<> hold_back(const site::Context& context, const std::vector<site::Part>& servers);

}  // namespace perdure::cli
