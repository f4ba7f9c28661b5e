#pragma once

#include "base/result.h"
#include "outside/spec.pb.h"
#include "process/life/facilities.h"
#include "remote/remote.pb.h"

namespace perdure::node {

/// Refuses a spawn that is malformed, past a limit, or names a server that the site lacks.
Result<> check_spawn(const remote::Request& request, const process::Facilities& facilities);

/// Whether two specs come from the same command. Of the environment only the variables that were
/// given count, as the rest differs from one terminal to the next.
[[nodiscard]] bool is_same_run(outside::Spec one, const remote::Request::Spawn& spawn);

}  // namespace perdure::node
