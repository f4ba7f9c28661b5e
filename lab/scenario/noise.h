#pragma once

#include "lab/scenario/console.h"

namespace perdure::lab {

/// Starts a noisy process of each kind, and quiet ones beside them on every machine that they
/// reach.
Result<> start_noise(const Console& console, const Plan& plan);
/// Ends them all. Returns each quiet one's longest system call, in ms.
Result<std::vector<double>> end_noise(const Console& console, const Plan& plan);

}  // namespace perdure::lab
