#pragma once

#include "cli/processes/run_spec.h"
#include "site/context.h"

namespace perdure::cli {

/// Refuses a mount or a working folder that is known not to be there. What lies on a server that is
/// out of reach, or on other machines, gets the benefit of the doubt.
Result<> check_folders(const site::Context& context, const outside::Spec& spec,
                       const RunSpecOptions& options);

/// Fails if one is malformed, or names a right that its server does not have.
Result<> check_grants(const site::Site& site, const std::vector<std::string>& grants);

}  // namespace perdure::cli
