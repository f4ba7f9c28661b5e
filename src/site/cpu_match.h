#pragma once

#include <span>
#include <string>

#include "site/status/roll_call.h"

// A process's saved registers are converted between CPUs, unless it uses some that only one has.

namespace perdure::site {

/// Equal on two machines if each has all the vector registers of the other.
std::string register_layout();

/// Fails if a node that has answered has another layout than `layout`, which is that of `name`.
Result<> check_cpus_match(const std::string& name, const std::string& layout,
                          std::span<const Attendee> nodes);

}  // namespace perdure::site
