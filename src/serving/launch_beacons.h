#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "io/timer.h"
#include "names/beacon.h"
#include "site/lifecycle/launch_watch.h"

namespace perdure::serving {

/// A node's beacons (names/beacon.h) for its machine's pinned servers, from their launch until
/// each can signal for itself: opening_beacon.h.
class LaunchBeacons {
 public:
  LaunchBeacons(io::Loop& loop, io::Network& network) : loop_(loop), network_(network) {}

  /// Call it at the start, and after each edit.
  void set_site(const site::Site& site, const site::Machine& machine);

 private:
  void look();

  io::Loop& loop_;
  io::Network& network_;
  std::vector<io::Address> nodes_;
  std::shared_ptr<site::LaunchWatch> watch_;
  std::map<std::string, names::Beacon> beacons_;
  std::optional<Instant> looking_since_;
  io::Timer timer_{loop_, [this] { look(); }};
  std::unique_ptr<io::Worker> worker_ = loop_.make_worker("launches", 1);
};

}  // namespace perdure::serving
