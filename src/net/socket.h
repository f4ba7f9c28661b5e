#pragma once

#include <sys/socket.h>

#include <optional>

#include "base/fd.h"
#include "io/network.h"

namespace perdure::net {

/// A host as the kernel wants it.
struct Endpoint {
  sockaddr_storage address{};
  socklen_t size = 0;
};

/// Blocks on the system's resolver unless `host` is numeric.
Result<Endpoint> resolve(const std::string& host);

/// Empty unless `host` is numeric. It never blocks.
std::optional<Endpoint> parse_endpoint(const std::string& host);

/// A non-blocking TCP socket that has begun to connect.
Result<Fd> start_connecting(Endpoint host, std::uint16_t port);

/// Once a connecting socket is writable: whether it has connected.
Result<> connect_result(int socket);

/// A non-blocking TCP socket, whose options pass to the ones that it accepts.
Result<Fd> open_listener(const io::Address& at);

/// The numeric address that a socket is bound to.
io::Address bound_address(int socket);

/// The numeric address of its other end, unless that has gone.
Result<io::Address> peer_address(int socket);

}  // namespace perdure::net
