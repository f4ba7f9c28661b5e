#pragma once

#include <memory>
#include <string_view>

#include "kernel/objects/internet/address.h"
#include "kernel/objects/socket.h"

namespace perdure::kernel {

/// The TCP ports inside an image. An AF_UNIX socket with an abstract name stands in for each, so
/// these connections never touch the host, and outlive any crash.
namespace loopback {

/// The addresses at which a socket is reached.
struct Binding {
  /// It is not a mapped one.
  InternetAddress address;
  /// It is IPv6's wildcard, without IPV6_V6ONLY.
  bool takes_both_families = false;
};

/// Where a connected stand-in is, given the AF_UNIX address of either end.
[[nodiscard]] InternetAddress address_in(std::string_view stand_in);
[[nodiscard]] bool is_bound(const Syscall& call, const InternetAddress& address);
/// A new stand-in. A port of 0 is replaced by a free one.
Result<std::shared_ptr<Socket>> bind(const Syscall& call, Binding binding);
/// Connects a stand-in that `bind` gave.
Result<> connect(const Syscall& call, Socket& socket, const InternetAddress& peer);
/// The same, to an end that the kernel itself holds. Gives that end's ID in the UnixNetwork.
std::uint64_t connect_to_kernel(const Syscall& call, Socket& socket, const InternetAddress& peer);

}  // namespace loopback
}  // namespace perdure::kernel
