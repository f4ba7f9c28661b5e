#pragma once

#include <deque>
#include <map>
#include <set>

#include "node/shard.h"

namespace perdure::node {

/// Spreads the resumes of a slow node, after a restart or a failover. It *offers* the shards that
/// it would not finish soon to members that have finished their own. An offer is a planned move
/// that is given up if this node is ready first, so it needs no coordinator and can lose nothing.
class Offers {
 public:
  explicit Offers(process::Facilities& facilities) : facilities_(facilities) {}

  /// Called a few times a second, with the owned shards.
  void look(const std::vector<Shard*>& shards);

  /// As store::Owner::takes_offers.
  [[nodiscard]] bool are_taken() const;
  /// Whether it goes along with an offer of this shard. Once it has, it keeps to that.
  [[nodiscard]] bool take(ShardId shard, Ballot ballot);

 private:
  struct Progress {
    Instant at;
    /// How many had caught up by then.
    std::size_t count = 0;
  };

  /// How many of those that are behind it will have finished in good time.
  [[nodiscard]] std::size_t forecast() const;

  process::Facilities& facilities_;
  Instant started_at_ = facilities_.loop.now();

  /// As of the last look.
  std::set<ProcessId> behind_;
  /// The latest looks since there has been a crowd of those.
  std::deque<Progress> progress_;
  std::map<ShardId, int> times_offered_;

  /// The offers that it has lately gone along with, and until when each counts.
  std::map<std::pair<ShardId, Ballot>, Instant> taken_;
};

}  // namespace perdure::node
