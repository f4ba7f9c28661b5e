#pragma once

#include "kit/server.h"
#include "site/context.h"
#include "volumes/replicated/owner_link.h"

namespace perdure::serving {

inline constexpr std::string_view host_service = "servers.host/1";

/// Any thread may call it.
using OpenCopy = std::function<Result<kit::Program>(site::Kind, const Path& folder)>;

/// Makes this process a node's **server host**, which runs replicated servers as that node orders:
/// server_host.proto. They share one loop, and one trunk to each peer. Each has its own port, copy,
/// position and thread, and starts, fails and stops without the others.
///
/// The trunk to its node is over `socket`: net/local_link.h. The process exits when its node hangs
/// up, so this returns only a failure to begin.
Result<> host_servers(const site::Context& context, const volumes::Appointment& appointment,
                      Fd socket, OpenCopy open);

}  // namespace perdure::serving
