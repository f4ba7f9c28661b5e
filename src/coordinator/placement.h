#pragma once

#include <string>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "base/time.h"
#include "store/admin.pb.h"

namespace perdure::coordinator {

inline constexpr std::size_t shards_per_node = 8;
inline constexpr std::size_t racks_to_outlive_one = 3;
inline constexpr std::size_t racks_to_outlive_two = 6;

struct Patience {
  /// A node that is away for this long has its replicas rebuilt elsewhere.
  Duration repair = 60s;
  /// Shards move for the sake of balance only after this long without a failure.
  Duration calm = 20s;
  /// A node that flaps or crawls for this long is quarantined.
  Duration quarantine = 60s;
};

/// A quarantine ends after this many times Patience::quarantine without a relapse.
inline constexpr int quarantine_spans = 10;

struct NodePlace {
  NodeId id;
  std::string machine;
  std::string rack;
  std::string host;

  friend bool operator==(const NodePlace&, const NodePlace&) = default;
};

/// Where a new site's shards go, indexed by shard. The order of `nodes` does not matter.
///
/// Each shard has up to four members, one in each rack. A site with fewer than three racks cannot
/// outlive one anyway, so there the members are only on different machines. Homes take turns, so
/// consecutive shards are on different nodes. The shards of one home share a quorum of members, so
/// that their commits share packets and syncs. The shards of any one rack have their successors
/// spread evenly over the other nodes. With six racks or more, each shard has two spares in further
/// racks.
std::vector<store::ShardConfig> place_shards(std::vector<NodePlace> nodes, std::size_t shard_count,
                                             std::size_t volume_shards = 0);

/// The order in which those shards take their homes.
std::vector<NodeId> homes_in_turn(std::vector<NodePlace> nodes);

/// A process's shard follows from its name and the count, so the count can never change.
Error wrong_shard_count(std::size_t recorded, std::size_t configured);

}  // namespace perdure::coordinator
