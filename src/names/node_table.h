#pragma once

#include "names/cache.h"
#include "names/subscriber.h"

namespace perdure::names {

/// A node's Subscriber, which also keeps the table on the node's disk. That copy stands in if no
/// replica answers after a restart, and is served at `port` to replicas and nodes that have lost
/// their own.
std::unique_ptr<Subscriber> subscribe_node(io::Loop& loop, io::Network& network, io::Port& port,
                                           std::vector<io::Address> replicas, Cached cached,
                                           Subscriber::OnChange on_change,
                                           std::vector<io::Address> nodes = {});

}  // namespace perdure::names
