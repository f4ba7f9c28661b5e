#pragma once

#include "base/result.h"
#include "outside/spec.pb.h"
#include "process/history/history.h"
#include "process/life/facilities.h"
#include "remote/remote.pb.h"

namespace perdure::node {

/// Refuses one that is malformed, past a limit, or names a server that the site lacks.
Result<> check_spec(const outside::Spec& spec, const process::Facilities& facilities);
/// The same for its Spec, and its name and ID too.
Result<> check_spawn(const remote::Request& request, const process::Facilities& facilities);
/// Refuses one that names a server which the site lacks or has retired.
Result<> check_servers_serve(const outside::Spec& spec, const process::Facilities& facilities);

/// Whether the spawn only repeats the command that started `earlier`. Of the environment only the
/// variables that were given count, as the rest differs from one terminal to the next.
[[nodiscard]] bool is_repeat(const remote::Request::Spawn& spawn, const process::History& earlier);

/// A replacement keeps those limits of the `earlier` process, if any, that it does not set.
[[nodiscard]] process::Base first_base_for(const remote::Request::Spawn& spawn,
                                           const process::History* earlier);

}  // namespace perdure::node
