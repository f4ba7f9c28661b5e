#pragma once

#include "health/judge.h"

namespace perdure::health {

/// Adds the ways in which `listed`, the asker's site.toml, differs from the running site.
/// `unlisted` are the parts that it lacks.
void judge_differences(const site::Site& listed, const std::vector<site::Part>& unlisted,
                       const std::vector<Reading>& readings, Problems& problems);

}  // namespace perdure::health
