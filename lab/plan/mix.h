#pragma once

#include <span>

#include "lab/plan/plan.h"

namespace perdure::lab {

/// Adds episodes to the scenario's steps until `mix.for_s` has passed. They are dealt like cards,
/// so each comes once before any comes again, and each runs at 2/3 to twice its written speed.
///
/// An episode keeps the calm that it ends with, from its last step to its `measure_s`. So if each
/// undoes its own faults and is one that the system survives, the same is true of the mix.
void draw_mix(std::span<const Scenario> episodes, std::uint64_t seed, Scenario& scenario);

}  // namespace perdure::lab
