#pragma once

#include "health/problem.h"
#include "site/status/replicated_servers.h"

namespace perdure::health {

/// Adds the problem of the servers with a copy that is seeding or has failed. A node that is away
/// is a problem of its own.
void judge_copies(const site::ReplicatedServers& servers, Problems& problems);

/// Adds the gauges of each one's copies, and of who serves it.
void report(const site::ReplicatedServers& servers, metrics::Page& page);

}  // namespace perdure::health
