#pragma once

#include "cli/processes/run_spec.h"
#include "site/context.h"

namespace perdure::cli {

/// Refuses a mount or a working folder that is known not to be there. What lies on a server that is
/// out of reach, or on other machines, gets the benefit of the doubt.
Result<> check_folders(const site::Context& context, const outside::Spec& spec,
                       const RunSpecOptions& options);

}  // namespace perdure::cli
