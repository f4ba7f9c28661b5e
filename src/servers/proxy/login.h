#pragma once

#include <memory>

#include "servers/proxy/client.h"
#include "servers/proxy/upstream.h"

namespace perdure::servers::proxy {

/// Of notes.proto and the commit records.
inline constexpr std::uint32_t notes_version = 1;

/// Reads a new connection's first messages, and has PostgreSQL judge its role and password. It
/// fills in `login`. A CancelRequest is passed on, and then ends the connection.
Result<std::unique_ptr<Backend>> log_in(Client& client, Upstream& upstream, Mailbox& mailbox,
                                        Login& login);

}  // namespace perdure::servers::proxy
