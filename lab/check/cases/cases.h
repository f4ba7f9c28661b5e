#pragma once

// Where each kind of trouble was, and a few cases of it, each with the history around it. That is
// small enough to keep, and lets a run be traced when its hosts and its record are gone.

#include <string>

#include "lab/check/figures/figures.h"
#include "lab/check/properties/findings.h"

namespace perdure::lab::check {

[[nodiscard]] std::string cases_of(const History& history, const Measurements& measurements,
                                   const Findings& findings);

}  // namespace perdure::lab::check
