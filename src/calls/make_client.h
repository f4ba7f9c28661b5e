#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "calls/client.h"
#include "calls/paths.h"
#include "io/loop.h"
#include "io/network.h"
#include "names/subscriber.h"

namespace perdure::calls {

/// Starts the client's own copy of the name table.
using Subscribe = std::function<std::unique_ptr<names::Subscriber>(names::Subscriber::OnChange)>;

/// The loop and the network must outlive the client, and the client its sessions. One ballot of a
/// shard must go through one client only, since fences compare its connection numbers.
/// With `paths`, which must outlive it too, it finds a way round cuts in the network.
std::unique_ptr<Client> make_client(io::Loop& loop, io::Network& network,
                                    const Subscribe& subscribe, Paths* paths = nullptr);

/// The same, subscribed to these replicas of the name service.
std::unique_ptr<Client> make_client(io::Loop& loop, io::Network& network,
                                    std::vector<io::Address> names);

}  // namespace perdure::calls
