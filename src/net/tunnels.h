#pragma once

#include <memory>

#include "io/tunnels.h"
#include "net/key_ring.h"
#include "net/loop.h"

namespace perdure::net {

/// The production io::Tunnels. The inner link has a TLS handshake of its own, so the port at the
/// far end sees an ordinary caller. It carries only to numeric addresses.
std::unique_ptr<io::Tunnels> make_tunnels(Loop& loop, const KeyRing& keys);

}  // namespace perdure::net
