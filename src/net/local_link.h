#pragma once

#include <memory>
#include <utility>

#include "base/fd.h"
#include "io/network.h"
#include "net/loop.h"

/// Links between a process and its child. No other process can reach their sockets, so they need
/// no key and no encryption, and their messages pass no network stack.
namespace perdure::net {

/// Two connected sockets, of which the child is to inherit one.
[[nodiscard]] Result<std::pair<Fd, Fd>> make_local_sockets();

/// It closes when the other socket does. Its senders must bound its backlog, as a trunk does. It is
/// urgent, since servers' records and their commits pass through it.
[[nodiscard]] Result<std::unique_ptr<io::Link>> make_local_link(Loop& loop, Fd socket);

}  // namespace perdure::net
