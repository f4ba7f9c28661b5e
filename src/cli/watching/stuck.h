#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/processes/fleet.h"
#include "health/ownerless.h"

/// The parts of "why is it stuck" that no one node knows.
namespace perdure::cli {

/// Asks the servers who is in the way of each process that waits for a lock, and adds that to
/// `why`.
void name_lock_holders(Fleet& fleet, std::span<remote::ProcessInfo> processes);

using health::Ownerless;

/// The processes of shards that have no owner.
[[nodiscard]] Ownerless find_ownerless(Fleet& fleet, const std::vector<ShardId>& shards,
                                       const std::string& pattern);

}  // namespace perdure::cli
