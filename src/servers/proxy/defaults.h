#pragma once

#include <set>
#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/client.h"

// A session's defaults are the values that RESET gives. PostgreSQL fixes them at the login, and a
// new backend would take those that the role, the database and postgresql.conf have by then.
namespace perdure::servers::proxy {

/// On a backend that has run nothing of the client's. Gives what a StartupMessage must add for
/// a backend to have the session's defaults, which is empty if this one has.
Result<std::string> compare_defaults(Backend& backend, Client& client);
/// The settings whose default is not the built-in one.
[[nodiscard]] std::set<std::string> names_with_defaults(const Client& client);
/// PostgreSQL has reloaded its configuration, which changes running sessions too.
Result<> refresh_defaults(Backend& backend, Client& client);

}  // namespace perdure::servers::proxy
