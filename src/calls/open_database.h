#pragma once

#include <string_view>

#include "io/network.h"
#include "names/names.pb.h"

/// A server's database that asks for no password. Nodes keep programs from it, since whoever
/// connects to it needs no grant to change the server's data.
namespace perdure::calls {

/// `database` is numeric, as the server at `server` reached it. This may block on the resolver.
[[nodiscard]] names::OpenDatabase describe_open_database(const io::Address& database,
                                                         const io::Address& server);

/// Whether a connection from this machine to `peer`, the bytes of a sockaddr, may end there.
[[nodiscard]] bool may_reach(std::string_view peer, const names::OpenDatabase& database);

}  // namespace perdure::calls
