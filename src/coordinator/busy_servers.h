#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "coordinator/balance.h"
#include "coordinator/terrain.h"

namespace perdure::coordinator {

/// Keeps the volume shards that use far more CPU time than most on different nodes, and their
/// copies too. Each step leaves fewer of them sharing a node, so the steps come to an end.
class BusyServers {
 public:
  BusyServers(const Survey& survey, const Census& census);

  /// It is busy, or nearly. No move for balance may undo what keeps it apart.
  [[nodiscard]] bool is_warm(const ShardView& shard) const {
    return warm_.contains(shard.config().shard());
  }
  /// It has long used several times what most do.
  [[nodiscard]] bool is_very_busy(const ShardView& shard) const {
    return very_busy_.contains(shard.config().shard());
  }
  /// As its home.
  [[nodiscard]] bool runs_a_very_busy_one(NodeId node) const { return reserved_.contains(node); }
  /// It has processes, and that node is the home of a busy shard.
  [[nodiscard]] bool is_in_the_way(const ShardView& shard, NodeId node) const;
  [[nodiscard]] bool holds_one(NodeId node) const { return holders_.contains(node); }

  struct Leeway {
    std::function<bool(NodeId)> may_be_home;
    /// Of the nodes that hold no busy shard, the best to join these members.
    std::function<std::optional<NodeId>(const Nodes& others)> choose_newcomer;
  };
  /// The members that take it a step further from the busier shards, if there are such. The step
  /// counts as taken.
  [[nodiscard]] std::optional<Nodes> step_apart(const ShardView& shard, const Leeway& leeway);

 private:
  /// A shard's place in the order of use, from the busiest.
  using Rank = std::size_t;

  std::set<std::uint64_t> warm_;
  std::set<std::uint64_t> very_busy_;
  std::set<NodeId> reserved_;
  std::map<std::uint64_t, Rank> ranks_;
  /// By node: the busy shards that it is a member of, and those whose home it is.
  std::map<NodeId, std::set<Rank>> holders_;
  std::map<NodeId, std::set<Rank>> homes_;
};

}  // namespace perdure::coordinator
