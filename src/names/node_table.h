#pragma once

#include "names/cache.h"
#include "names/subscriber.h"

namespace perdure::names {

/// A node's Subscriber, which also keeps the table on the node's disk. While no replica answers, it
/// keeps that copy up with those of `nodes`. After a restart the copy then stands in, once most of
/// those that were asked have answered. It is served at `port`, to them and to replicas. It also
/// listens there for the beacons of starting servers. `nodes` are as in `Subscriber::set_nodes`.
std::unique_ptr<Subscriber> subscribe_node(io::Loop& loop, io::Network& network, io::Port& port,
                                           std::vector<io::Address> replicas, Cached cached,
                                           Subscriber::OnChange on_change,
                                           const std::vector<io::Address>& nodes = {});

}  // namespace perdure::names
