#pragma once

#include <vector>

#include "cli/processes/fleet.h"
#include "cli/processes/run_spec.h"

namespace perdure::cli {

/// Makes requests that name a program, and uploads it to each node that lacks it. The replies are
/// in the requests' order.
std::vector<Result<remote::Reply>> ask_with_program(Fleet& fleet, const Program& program,
                                                    const std::vector<remote::Request>& requests);

}  // namespace perdure::cli
