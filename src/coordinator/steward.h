#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "coordinator/balance.h"
#include "coordinator/copy_failures.h"
#include "coordinator/headroom.h"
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
    /// For the log: the moves that are to shorten waits, and the figures behind them.
    std::vector<std::string> sheds;
  };

  explicit Steward(Patience patience) : patience_(patience), sickness_(patience.quarantine) {}

  [[nodiscard]] Advice advise(const Survey& survey, const Terrain& terrain, Instant now,
                              const store::Quarantine& quarantined = {});

  [[nodiscard]] Notes notes(Instant now) const;
  /// Goes on from another's notes. Only before the first advice, which is to be on this survey.
  void recall(const Notes& notes, const Survey& survey, Instant now);

 private:
  class Round;

  /// What the site can bear just now, from the least to the most.
  enum class Weather : std::uint8_t {
    rough,    ///< Only what a shard needs to outlive one more loss.
    overdue,  ///< It has not been quiet for too long, so repairs go on at a crawl.
    quiet,    ///< It is calm, and has CPU time to spare.
  };

  void observe(const Survey& survey, const Terrain& terrain, Instant now);
  /// Notes which shards have changed hands, and gives the nodes that lost one unasked.
  std::set<NodeId> observe_owners(const Survey& survey, Instant now);
  [[nodiscard]] Duration since_restart(Instant now) const {
    return restarted_at_ ? now - *restarted_at_ : Duration::max();
  }
  [[nodiscard]] bool is_in_upheaval(Instant now) const;
  [[nodiscard]] bool is_calm(const Survey& survey, Instant now) const;
  [[nodiscard]] Weather judge_weather(const Survey& survey, Instant now);
  /// More trouble is expected of it, and does not disturb the site.
  [[nodiscard]] bool is_suspect(NodeId node) const {
    return quarantined_.contains(node) || sickness_.is_unsteady(node);
  }

  Patience patience_;
  /// Where a new site of `places_` would have its shards.
  std::vector<store::ShardConfig> ideal_;
  std::vector<NodePlace> places_;
  Census census_;
  Headroom headroom_;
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
  /// When most shards last had a new owner or none, as after a restart of the site.
  std::optional<Instant> restarted_at_;
  /// When every process had last resumed, and few nodes were troubled.
  Instant recovered_at_;
  std::optional<Instant> upheaval_since_;
  /// When many nodes were last starting or resuming processes.
  std::optional<Instant> rushed_at_;
  bool is_settling_ = false;
  std::optional<Instant> quiet_at_;
  /// By shard: since when it has been building a replica.
  std::map<std::uint64_t, Instant> building_since_;
  std::uint64_t round_ = 0;
  std::set<NodeId> answered_;
  /// By shard: the ballot of its last owner, and who was asked to have it next.
  std::map<std::uint64_t, std::uint64_t> ballots_;
  std::map<std::uint64_t, NodeId> heirs_;
  /// By shard and node: when that lately handed it over, though it was neither asked nor drained.
  std::map<std::pair<std::uint64_t, NodeId>, Instant> given_up_at_;
};

}  // namespace perdure::coordinator
