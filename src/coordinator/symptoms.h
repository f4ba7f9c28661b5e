#pragma once

#include <map>
#include <set>

#include "coordinator/survey.h"
#include "coordinator/terrain.h"

namespace perdure::coordinator {

/// What one survey shows to be wrong with single nodes.
struct Symptoms {
  Symptoms(const Survey& survey, const Terrain& terrain);

  /// They do not answer or cannot write, and their shards' owners do not say otherwise. A node that
  /// only the coordinator cannot reach is not among them.
  std::set<NodeId> absent;
  /// They answer, but their loop or their disk is far slower than the other nodes'.
  std::map<NodeId, store::Ailment> slow;
  /// They answer, but are behind in most of the shards that they follow.
  std::set<NodeId> behind;
  /// They have a replica that has yet to be proven, as after a start.
  std::set<NodeId> unproven;
};

/// Why a node is in quarantine, for an operator.
[[nodiscard]] std::string_view describe(store::Ailment ailment);

}  // namespace perdure::coordinator
