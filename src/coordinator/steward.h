#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "coordinator/balance.h"
#include "coordinator/copy_failures.h"
#include "coordinator/sickness.h"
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
    /// The nodes that should be in quarantine from now on.
    store::Quarantine quarantined;
  };

  explicit Steward(Patience patience) : patience_(patience), sickness_(patience.quarantine) {}

  [[nodiscard]] Advice advise(const Survey& survey, const Terrain& terrain, Instant now,
                              const store::Quarantine& quarantined = {});

 private:
  class Round;

  void observe(const Survey& survey, const Terrain& terrain, Instant now);
  /// Notes which shards have changed hands, and gives the nodes that lost one unasked.
  std::set<NodeId> observe_owners(const Survey& survey, Instant now);
  /// More trouble is expected of it, and does not disturb the site.
  [[nodiscard]] bool is_suspect(NodeId node) const {
    return quarantined_.contains(node) || sickness_.is_unsteady(node);
  }

  Patience patience_;
  /// Where a new site of `places_` would have its shards.
  std::vector<store::ShardConfig> ideal_;
  std::vector<NodePlace> places_;
  Census census_;
  Misfits misfits_;
  Sickness sickness_;
  CopyFailures copy_failures_{patience_};
  store::Quarantine quarantined_;
  /// A node that cannot write counts as away.
  std::map<NodeId, Instant> away_since_;
  /// When each node was last away, drained, or ailing in some shard.
  std::map<NodeId, Instant> unwell_at_;
  /// When a node that is no suspect last came, went, or lost a shard unasked.
  Instant disturbed_at_;
  /// When every process had last resumed.
  Instant recovered_at_;
  std::set<NodeId> answered_;
  /// By shard: the ballot of its last owner, and who was asked to have it next.
  std::map<std::uint64_t, std::uint64_t> ballots_;
  std::map<std::uint64_t, NodeId> heirs_;
};

}  // namespace perdure::coordinator
