#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/time.h"
#include "coordinator/survey.h"

namespace perdure::coordinator {

/// What a shard uses, or what a node has.
struct Amount {
  double memory_bytes = 0;
  double cores = 0;

  Amount& operator+=(Amount other);
};

[[nodiscard]] Amount amount_of(const store::Resources& resources);

/// Each node's size and each shard's use, as the surveys have told them.
struct Census {
  /// A use is an average over about `span`, or longer for the cores, so that a burst moves nothing.
  void observe(const Survey& survey, Instant now, Duration span);
  [[nodiscard]] Amount use_of(const ShardView& shard) const;
  /// With its latest use of the cores, if that is more, or a guess if it has yet to be weighed.
  [[nodiscard]] Amount peak_use_of(const ShardView& shard) const;

  struct Use {
    Amount mean;
    int surveys = 0;
  };

  std::map<NodeId, Amount> sizes;
  std::map<std::uint64_t, Use> uses;
  Instant observed_at;
};

/// How full the nodes would be with each shard at a given home.
///
/// Each shard takes an equal part of a quarter of the site's memory and cores, and the memory that
/// it uses. A node's pressure is the share of either that its shards take, whichever is more, over
/// that of the whole site. So a site is spread by size, and small differences of use move nothing.
/// Nor does any use of a node's first quarter of memory. What shards use of the cores is left to
/// Headroom. If any node's size is unknown, shards are only counted.
class Balance {
 public:
  /// `homes` is indexed by shard. Only `nodes` have a pressure, or count towards the site's.
  Balance(const Census& census, const std::set<NodeId>& nodes, const std::vector<NodeId>& homes);

  [[nodiscard]] double pressure(NodeId node) const;
  /// What it would be if the shard came there, or left.
  [[nodiscard]] double pressure_with(NodeId node, std::uint64_t shard) const;
  [[nodiscard]] double pressure_without(NodeId node, std::uint64_t shard) const;
  /// The same for the arrival of a shard that uses nothing.
  [[nodiscard]] double pressure_with_another(NodeId node) const;

  void move(std::uint64_t shard, NodeId from, NodeId to);

 private:
  struct Tank {
    Amount size;
    int shards = 0;
    double used_bytes = 0;
  };

  [[nodiscard]] double share_of(const Tank& tank) const;
  [[nodiscard]] double pressure(NodeId node, int more_shards, double more_bytes) const;

  std::map<NodeId, Tank> tanks_;
  Amount allowance_;
  std::vector<double> used_bytes_;
  double site_share_ = 1;
};

/// The nodes that equal shares of the shards do not suit. Each state ends only well after it would
/// no longer begin.
struct Misfits {
  /// `equal` has the shards where a new site would.
  void review(const Balance& equal, const std::set<NodeId>& nodes);

  std::set<NodeId> cramped;
  std::set<NodeId> roomy;
};

}  // namespace perdure::coordinator
