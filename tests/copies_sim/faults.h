#pragma once

#include "tests/copies_sim/site.h"

namespace perdure::copies_sim {

/// Strikes the nodes, the name replicas or their links with up to two random faults, and then runs
/// the site for up to `span`.
void strike_some(Site& site, Duration span);

}  // namespace perdure::copies_sim
