#pragma once

#include <span>
#include <string>

#include "site/status/roll_call.h"

// A process's image fits only a CPU that lays out its vector registers as the one that it started
// on does. Any shard may move to any node, so all of a site's nodes must agree in that.

namespace perdure::site {

/// Equal on two machines if an image of one fits the other.
std::string register_layout();

/// Fails if a node that has answered has another layout than `layout`, which is that of `name`.
Result<> check_cpus_match(const std::string& name, const std::string& layout,
                          std::span<const Attendee> nodes);

/// Fails if `node` has no data yet, and some running nodes have another layout than this machine.
Result<> check_cpu_may_join(const Context& context, const Part& node);

}  // namespace perdure::site
