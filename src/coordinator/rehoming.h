#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/balance.h"
#include "coordinator/terrain.h"

namespace perdure::coordinator {

/// The replicas that a node will have, and how many of those are still being built.
struct Replicas {
  int count = 0;
  int arriving = 0;
};

/// Where the shard is to be, once any change that is under way is done.
[[nodiscard]] NodeId home_of(const ShardView& shard);
[[nodiscard]] Nodes replacing(Nodes nodes, NodeId leaver, NodeId newcomer);
/// With `home` as the first, if it is among them.
[[nodiscard]] Nodes led_by(Nodes members, NodeId home);
/// A shard that has left its home already stays where it is, or it would pause once more.
[[nodiscard]] Nodes replacing_member(const ShardView& shard, NodeId leaver, NodeId newcomer);
/// `members` with another home. A newcomer displaces the fullest of those that would make room.
[[nodiscard]] std::optional<Nodes> with_home(Nodes members, NodeId home, const Terrain& terrain,
                                             std::map<NodeId, Replicas>& replicas);

/// Chooses shards that are to have another home, so that the pressures come closer. Each move
/// lowers the higher of two pressures, so while uses stay the same no shard ever moves back.
class Rehoming {
 public:
  struct Candidate {
    std::uint64_t shard = 0;
    /// Its present home is the first.
    Nodes members;
    /// If set, it may go only there, or to a roomy node.
    std::optional<NodeId> rightful_home;
  };

  struct Move {
    std::uint64_t shard = 0;
    /// At most one of them is new.
    Nodes members;
  };

  /// Whether a shard may have that node as its home now.
  using Consent = std::function<bool(std::uint64_t shard, NodeId)>;

  /// Only `nodes` give or take.
  Rehoming(const Terrain& terrain, const std::set<NodeId>& nodes, const std::set<NodeId>& roomy,
           Balance balance, std::map<NodeId, Replicas> replicas, Consent consents)
      : terrain_(terrain),
        nodes_(nodes),
        roomy_(roomy),
        balance_(std::move(balance)),
        replicas_(std::move(replicas)),
        consents_(std::move(consents)) {}

  /// Relieves the nodes under most pressure first, each of one shard at most.
  [[nodiscard]] std::vector<Move> choose(const std::vector<Candidate>& candidates,
                                         std::size_t count_max) &&;

 private:
  [[nodiscard]] Nodes emptiest();
  [[nodiscard]] std::optional<Move> best_move(NodeId giver,
                                              const std::vector<const Candidate*>& candidates,
                                              const Nodes& outsiders);
  [[nodiscard]] bool may_take(const Candidate& candidate, NodeId node) const;

  const Terrain& terrain_;
  const std::set<NodeId>& nodes_;
  const std::set<NodeId>& roomy_;
  Balance balance_;
  std::map<NodeId, Replicas> replicas_;
  Consent consents_;
};

}  // namespace perdure::coordinator
