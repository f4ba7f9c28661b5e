#pragma once

#include <functional>
#include <map>

#include "coordinator/survey.h"
#include "coordinator/terrain.h"

namespace perdure::coordinator {

/// Chooses shards' spares, for the proposals of one survey.
class SpareChoice {
 public:
  /// A node that `is_unfit` is a spare only for want of another.
  SpareChoice(const Survey& survey, const Terrain& terrain, std::function<bool(NodeId)> is_unfit);

  /// Those that the shard should have beside `members`. It keeps its own where it can, as they may
  /// hold its log. A member that leaves comes next, and is ready at once if it keeps up.
  ///
  /// Until it is ready, a new spare is like one that has lost its disk. Two of those and two lost
  /// members would be a quorum that no proof can meet. So one is named only if the other is ready.
  [[nodiscard]] Nodes choose(const ShardView& shard, const Nodes& members);

 private:
  const Survey& survey_;
  const Terrain& terrain_;
  std::function<bool(NodeId)> is_unfit_;
  /// Of how many shards each node is a spare, or has been chosen to be.
  std::map<NodeId, int> roles_;
};

}  // namespace perdure::coordinator
