#pragma once

#include <set>

#include "coordinator/survey.h"
#include "site/context.h"

namespace perdure::site {

/// The shards of other nodes that have no quorum without the `leavers`. `survey_within` asks all
/// nodes.
std::set<std::uint64_t> find_stranded_shards(
    const std::function<coordinator::Survey(Duration)>& survey_within,
    const std::set<NodeId>& leavers);

/// Checkpoints the processes on other nodes whose shards have no quorum without the `leavers`,
/// since their own nodes can save nothing afterwards. It names those that it did not get to by the
/// deadline.
void checkpoint_stranded(const Context& context, const std::set<NodeId>& leavers, Instant deadline);

}  // namespace perdure::site
