#pragma once

#include <map>
#include <memory>

#include "io/network.h"
#include "net/key_ring.h"
#include "net/loop.h"

namespace perdure::net {

/// By service: whether a message only looks. The holder of a viewer key can send no other, and
/// reaches no other service.
using ViewerRules = std::map<std::string, std::function<bool(std::string_view)>, std::less<>>;

/// The production io::Network: TCP under TLS 1.3, with a pre-shared site key. It must outlive its
/// links and ports.
///
/// A link closes with ECONNREFUSED if nobody listens, EACCES if the peer has another key,
/// EPROTONOSUPPORT if it lacks the service, ETIMEDOUT if it stays silent, ENOBUFS if over 512 MiB
/// wait for it, and ECONNRESET if it leaves. What was sent before a link is destroyed still leaves,
/// if the socket takes it at once.
std::unique_ptr<io::Network> make_network(Loop& loop, const KeyRing& keys,
                                          ViewerRules viewer_rules = {});

}  // namespace perdure::net
