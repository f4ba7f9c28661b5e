#pragma once

#include <string>
#include <vector>

#include "coordinator/busy_servers.h"
#include "coordinator/headroom.h"

namespace perdure::coordinator {

/// Chooses, for one survey, the moves that shorten waits.
///
/// A shard that is shed keeps its home. So it goes back once that can carry it, and a restart finds
/// the site evenly spread. Only a very busy server moves homes, since it will be busy again.
class Relief {
 public:
  using Shards = std::vector<const ShardView*>;

  /// What the survey's other decisions allow, and the way to ask for a move.
  class Means {
   public:
    virtual ~Means() = default;

    /// Whether that member could be handed it now, if its copies of servers' data prove whole.
    [[nodiscard]] virtual bool can_take(NodeId member, const ShardView& shard) const = 0;
    /// The nodes that could begin to copy it now, to join `others`.
    [[nodiscard]] virtual Nodes builders_of(const ShardView& shard, const Nodes& others) = 0;
    virtual void hand_over(const ShardView& shard, NodeId heir) = 0;
    virtual void propose(const ShardView& shard, const Nodes& members) = 0;
  };

  Relief(const Survey& survey, const Census& census, const BusyServers& busy, Headroom& headroom,
         Means& means)
      : survey_(survey), census_(census), busy_(busy), headroom_(headroom), means_(means) {}

  /// Takes the shards that it moves out of `sound`, and gives a line for the log about each.
  [[nodiscard]] std::vector<std::string> relieve(Shards& sound, bool is_settling) &&;

 private:
  /// These say if they did something.
  bool shed(const ShardView& shard);
  bool replace_slow_member(const ShardView& shard);
  bool leave_to_server(const ShardView& shard);
  bool refill(const ShardView& shard);
  /// Gives it a new member that can take it.
  bool bring_in_taker(const ShardView& shard, Amount use);

  /// The one with the least load of those that `may_take` it.
  [[nodiscard]] std::optional<NodeId> best_of(Nodes nodes, const ShardView& shard,
                                              const std::function<bool(NodeId)>& may_take) const;
  [[nodiscard]] Nodes able_members(const ShardView& shard) const;
  /// Of the members that are neither its owner nor its home, the one with the most load.
  [[nodiscard]] std::optional<NodeId> worst_follower(const ShardView& shard) const;
  void note(NodeId giver, std::string_view what, const ShardView& shard, NodeId taker);

  const Survey& survey_;
  const Census& census_;
  const BusyServers& busy_;
  Headroom& headroom_;
  Means& means_;
  /// The nodes that have made room for their servers in this round.
  std::set<NodeId> cleared_;
  std::vector<std::string> lines_;
};

}  // namespace perdure::coordinator
