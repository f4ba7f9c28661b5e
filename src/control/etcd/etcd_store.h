#pragma once

#include <memory>
#include <vector>

#include "control/store.h"
#include "io/network.h"
#include "net/key_ring.h"
#include "net/loop.h"

namespace perdure::control {

/// Asked after each failure: the members' addresses now, or none if there is no news.
using FindMoves = std::function<std::vector<io::Address>()>;

/// The control store in etcd, under "perdure/". `members` are its client addresses, at least one.
std::unique_ptr<Store> open_etcd_store(net::Loop& loop, const net::KeyRing& keys,
                                       std::vector<io::Address> members,
                                       FindMoves find_moves = nullptr);

}  // namespace perdure::control
