#pragma once

#include <functional>
#include <memory>

#include "servers/proxy/backend.h"

namespace perdure::servers::proxy {

/// One try at a connection of the same login to that database.
using ConnectTo = std::function<Result<std::unique_ptr<Backend>>(const std::string&)>;

/// For a client that PostgreSQL has let in with no password. It ends the session if its role can
/// reach the tables of a site's server, such as a ledger, for which the program has no full grant.
/// A node refuses a direct connection for the same reason: see calls/open_database.h.
Result<> check_server_data(Backend& backend, const calls::Prompt::Grants& grants,
                           const ConnectTo& connect_to);

}  // namespace perdure::servers::proxy
