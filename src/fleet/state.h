#pragma once

#include <string>

#include "fleet/fleet.pb.h"

namespace perdure::fleet {

/// "converged", "starting", "degraded", "scaling", "rolling out", "failed", "removing" or
/// "unknown", given the sum of its slices' reports.
[[nodiscard]] std::string state_of(const Fleet& fleet, const Report& report);

}  // namespace perdure::fleet
