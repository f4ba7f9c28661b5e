#pragma once

// An image's list of network interfaces. It has only the loopback one, since the host's addresses
// change when the process moves.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "kernel/syscall.h"

namespace perdure::kernel {

/// The bodies of rtnetlink(7)'s RTM_NEWLINK and RTM_NEWADDR. `family` may be AF_UNSPEC.
[[nodiscard]] std::vector<std::string> describe_links();
[[nodiscard]] std::vector<std::string> describe_addresses(int family);

/// The requests of netdevice(7) that only ask. Nothing for any other.
std::optional<Reply> ask_about_interface(const Syscall& call, unsigned request, Address argument);

}  // namespace perdure::kernel
