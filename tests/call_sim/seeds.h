#pragma once

#include <functional>

#include "tests/call_sim/record.h"

namespace perdure::call_sim {

/// Whether PERDURE_SIM_SEEDS=FIRST:COUNT is set.
[[nodiscard]] bool are_seeds_chosen();

/// Runs those seeds, or else the first `count`, and prints and returns the sums of their counts.
/// A seed with a violation fails the test. That, or a crash, prints how to repeat it.
Counts run_each_seed(std::uint64_t count, const std::function<Record(std::uint64_t seed)>& run);

}  // namespace perdure::call_sim
