#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "coordinator/balance.h"
#include "coordinator/survey.h"
#include "coordinator/terrain.h"

namespace perdure::coordinator {

/// Decides, survey by survey, which replicas and shards are to move. It only proposes: each owner
/// checks a proposal against its own log, so a stale one is refused, and none can break a quorum.
class Steward {
 public:
  struct Advice {
    NodeAdmin::Requests requests;
    /// Why some repair cannot be made, or empty.
    std::string obstacle;
  };

  explicit Steward(Patience patience) : patience_(patience) {}

  [[nodiscard]] Advice advise(const Survey& survey, const Terrain& terrain, Instant now);

 private:
  class Round;

  void observe(const Survey& survey, Instant now);

  Patience patience_;
  /// Where a new site of `places_` would have its shards.
  std::vector<store::ShardConfig> ideal_;
  std::vector<NodePlace> places_;
  Census census_;
  Misfits misfits_;
  /// A node that cannot write counts as away.
  std::map<NodeId, Instant> away_since_;
  /// When each node was last away, drained, or ailing in some shard.
  std::map<NodeId, Instant> unwell_at_;
  /// When a node last came or went, or a shard changed hands unasked.
  Instant disturbed_at_;
  std::set<NodeId> answered_;
  /// By shard: the ballot of its last owner, and who was asked to have it next.
  std::map<std::uint64_t, std::uint64_t> ballots_;
  std::map<std::uint64_t, NodeId> heirs_;
};

}  // namespace perdure::coordinator
