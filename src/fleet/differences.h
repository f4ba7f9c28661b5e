#pragma once

#include <string>
#include <vector>

#include "fleet/fleet.pb.h"

/// How two revisions differ, as one line for each option: "~ memory: 1GiB -> 2GiB", "+ grant
/// queue-0" or "- env LEVEL". No line has a variable's value.
namespace perdure::fleet {

/// Empty exactly if their processes would be the same.
[[nodiscard]] std::vector<std::string> differences(const Release& before, const Release& after);
/// Of the count and the policy.
[[nodiscard]] std::vector<std::string> differences(const Revision& before, const Revision& after);

}  // namespace perdure::fleet
