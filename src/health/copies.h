#pragma once

#include "health/problem.h"
#include "site/replicated_servers.h"

namespace perdure::health {

/// Adds the problem of the servers that lack a copy, if any does.
void judge_copies(const site::ReplicatedServers& servers, Problems& problems);

/// Adds the gauges of each one's copies, and of who serves it.
void report(const site::ReplicatedServers& servers, metrics::Page& page);

}  // namespace perdure::health
