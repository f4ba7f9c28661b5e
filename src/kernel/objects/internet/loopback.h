#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "kernel/objects/socket.h"

namespace perdure::kernel {

/// The TCP ports inside an image. An AF_UNIX socket with an abstract name stands in for each, so
/// these connections never touch the host, and outlive any crash.
namespace loopback {

/// The AF_UNIX address that stands for a port.
[[nodiscard]] std::string address_of(int family, std::uint16_t port);
[[nodiscard]] std::uint16_t port_in(std::string_view address);
[[nodiscard]] bool is_bound(const Syscall& call, int family, std::uint16_t port);
/// A new stand-in at this port, or at a free one for 0.
Result<std::shared_ptr<Socket>> bind(const Syscall& call, int family, std::uint16_t port);

}  // namespace loopback
}  // namespace perdure::kernel
