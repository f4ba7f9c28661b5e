#pragma once

#include <set>

#include "base/id.h"

namespace perdure::store {

/// What operators have decided about nodes. The control store has it, and every node a copy. So if
/// the control store is rolled back, the higher version tells that.
struct Exclusions {
  /// Rises with each change. It is 0 for what release 0.1.0 left.
  std::uint64_t version = 0;
  /// They are to own no shard.
  std::set<NodeId> drained;
  /// They are to hold nothing.
  std::set<NodeId> retired;

  friend bool operator==(const Exclusions&, const Exclusions&) = default;
};

}  // namespace perdure::store
