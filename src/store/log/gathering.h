#pragma once

#include <boost/container/flat_map.hpp>

#include "base/id.h"
#include "base/time.h"

namespace perdure::store {

/// Holds a node's next sync until the rounds of the present slot (group_commit.h) have all come, so
/// that they share it. It has no part in safety. Its times are readings of the SiteClock.
///
/// A peer is expected if it sent a round in its last slot, and is waited for only as long as its
/// rounds usually take. One that takes over half a period, or 4 ms, is not waited for at all.
class Gathering {
 public:
  /// A round that had a slot has come.
  void on_round(NodeId peer, Duration sent, Duration period, Duration now);
  /// A round that could not wait for its slot has come or left. Nor does the next sync wait.
  void on_urgent_round() { is_urgent_ = true; }
  void on_sync() { is_urgent_ = false; }
  /// When a sync may begin that has been due since that time.
  [[nodiscard]] Duration release(Duration due_since) const;

 private:
  struct Source {
    Duration next_slot{};
    /// For how long after that it is waited for.
    Duration allowance{};
    /// From a slot until its round is here, lately.
    Duration mean_delay{};
    Duration deviation{};
  };

  /// Only those that have lately sent one.
  boost::container::flat_map<NodeId, Source> sources_;
  bool is_urgent_ = false;
};

}  // namespace perdure::store
