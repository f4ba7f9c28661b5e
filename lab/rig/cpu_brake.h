#pragma once

#include <sys/types.h>

#include <thread>
#include <vector>

#include "lab/rig/rig.h"

namespace perdure::lab {

/// While it lives, all processes below `roots` run for only `share` of every 40 ms, as on a virtual
/// machine whose host is crowded. It stops and continues them, so it needs no cgroup or rights.
/// They are running when it ends. It adds each stop of 150 ms or more to `long_stops`.
[[nodiscard]] std::jthread brake_descendants(std::vector<pid_t> roots, double share,
                                             std::vector<LongStop>& long_stops);

}  // namespace perdure::lab
