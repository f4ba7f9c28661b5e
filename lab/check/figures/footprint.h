#pragma once

#include <nlohmann/json.hpp>

#include "lab/record/run.h"

namespace perdure::lab::check {

/// The whole site's memory, descriptors and disk use: the median of each third of the run, and
/// whether the last is within 10% of the second. The first includes warming up. It is null for a
/// run that is too short, or in a third of which the site was seldom whole.
nlohmann::ordered_json footprint_of(const Run& run);

}  // namespace perdure::lab::check
