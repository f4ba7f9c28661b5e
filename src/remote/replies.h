#pragma once

#include "io/network.h"
#include "remote/remote.pb.h"

namespace perdure::remote {

/// Sends a reply of any length: in parts if it is long, and as EMSGSIZE if it is too long.
void send_reply(io::Link& link, const Reply& reply);

}  // namespace perdure::remote
