#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/busy_servers.h"
#include "coordinator/headroom.h"

namespace perdure::coordinator {

/// Chooses, for one survey, what leaves the nodes that are short of CPU time, and where it goes.
class Relief {
 public:
  using Shards = std::vector<const ShardView*>;

  /// What the survey's other decisions allow, and the way to ask for a move.
  class Means {
   public:
    virtual ~Means() = default;

    /// Whether that member could be handed it now.
    [[nodiscard]] virtual bool can_take(NodeId member, const ShardView& shard) const = 0;
    /// The nodes that could begin to copy it now, to join `others`.
    [[nodiscard]] virtual Nodes builders_of(const ShardView& shard, const Nodes& others) = 0;
    /// With the moves that are under way.
    [[nodiscard]] virtual Balance& homes() = 0;
    virtual void hand_over(const ShardView& shard, NodeId heir) = 0;
    virtual void propose(const ShardView& shard, const Nodes& members) = 0;
  };

  Relief(const Survey& survey, const Census& census, const BusyServers& busy, Headroom& headroom,
         Means& means)
      : survey_(survey), census_(census), busy_(busy), headroom_(headroom), means_(means) {}

  /// Takes a few shards or replicas off each short node, the fullest first, and takes those out of
  /// `sound`. Gives a line for the log about each.
  [[nodiscard]] std::vector<std::string> relieve(Shards& sound) &&;

 private:
  [[nodiscard]] bool is_held_up(const ShardView& shard) const;
  [[nodiscard]] bool must_leave(const ShardView& shard) const;
  /// These three say if something was shed.
  bool give(const ShardView& shard, NodeId member);
  bool shed(const ShardView& shard);
  bool shed_replica(const ShardView& shard, NodeId giver);
  /// Those of `nodes` that are clearly better off than `giver`, from the best.
  [[nodiscard]] Nodes takers_among(Nodes nodes, NodeId giver, Amount use);
  /// The same for the nodes that could copy the shard, in the giver's place.
  [[nodiscard]] Nodes outside_takers(const ShardView& shard, NodeId giver, Amount use);
  void note(std::string_view what, const ShardView& shard, NodeId giver, NodeId taker, Amount use);

  const Survey& survey_;
  const Census& census_;
  const BusyServers& busy_;
  Headroom& headroom_;
  Means& means_;
  /// How many shards or replicas each node sheds.
  std::map<NodeId, int> given_;
  std::vector<std::string> lines_;
};

}  // namespace perdure::coordinator
