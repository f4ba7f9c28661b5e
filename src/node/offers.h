#pragma once

#include <deque>
#include <map>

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
  [[nodiscard]] bool take(ShardId shard);
  void on_withdrawn(ShardId shard) { taken_.erase(shard); }

 private:
  struct Progress {
    Instant at;
    /// How many restores and replays had ended by then.
    std::size_t count = 0;
  };

  /// How many more will have in good time.
  [[nodiscard]] std::size_t forecast() const;

  process::Facilities& facilities_;
  Instant started_at_ = facilities_.loop.now();

  /// Each Process::stages_left that was not 0 at the last look.
  std::map<ProcessId, int> behind_;
  /// The latest looks since there has been a crowd of those.
  std::deque<Progress> progress_;
  std::map<ShardId, int> times_offered_;

  /// The offers that it has lately gone along with, and until when each counts.
  std::map<ShardId, Instant> taken_;
};

}  // namespace perdure::node
