#pragma once

#include <set>

#include "site/context.h"

namespace perdure::site {

/// Checkpoints the processes on other nodes whose shards have no quorum without the `leavers`,
/// since their own nodes can save nothing afterwards. It names those that it did not get to by the
/// deadline.
void checkpoint_stranded(const Context& context, const std::set<NodeId>& leavers, Instant deadline);

}  // namespace perdure::site
