#pragma once

#include "store/log/roster.h"

namespace perdure::store {

/// Adds to `watchers` the followers that are to get a shard's owner's fast heartbeats. They tell
/// the others when it is late. Those that are listed already, for its other shards, are preferred.
///
/// It adds none and returns false while a member is missing or the members are changing.
[[nodiscard]] bool add_watchers(const ShardConfig& config, const Roster& roster, NodeId owner,
                                Nodes& watchers);

}  // namespace perdure::store
