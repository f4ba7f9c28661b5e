#pragma once

#include <set>

#include "dashboard/json.h"
#include "dashboard/shard_map.h"

namespace perdure::dashboard {

/// The course of the latest recovery: from the loss of some shards' owners, until all their
/// processes are back. Losses that overlap make one recovery. A planned move makes none, and nor in
/// the end does a node that was only out of the dashboard's reach.
class Recovery {
 public:
  /// The node was last known to run at `since`, and these were its shards.
  void on_loss(NodeId node, const ShardMap::Claims& shards, Instant since);
  /// A node that was taken for lost had been told to stop.
  void on_stopped(NodeId node);
  /// Call it several times a second.
  void follow(const ShardMap& map, Instant now);

  /// When the one under way last got any further.
  [[nodiscard]] std::optional<Instant> changed_at() const;
  /// Null if there has been none.
  [[nodiscard]] Json json(Instant now) const;

 private:
  struct Counts {
    std::size_t back = 0;
    std::size_t resuming = 0;
    std::size_t waiting = 0;
    std::size_t shards_unowned = 0;
    bool operator==(const Counts&) const = default;
  };

  struct Episode {
    std::set<NodeId> lost;
    std::set<NodeId> stopped;
    /// Some shard had no owner when the dashboard began.
    bool has_unseen_start = false;
    /// With the ballots that they had before.
    ShardMap::Claims shards;
    /// Those that `follow` has yet to count, and when each was lost.
    std::map<std::size_t, Instant> newcomers;
    /// From its start to its end.
    std::vector<std::pair<Instant, Counts>> course;

    void backdate(std::size_t processes, Instant since);
    void record(Counts counts, Instant now);
  };

  void include(std::size_t shard, std::uint64_t ballot, Instant since);

  /// Nodes that owned no shard when they were lost. They count if a recovery begins about then.
  std::map<NodeId, Instant> idle_losses_;
  std::optional<Episode> under_way_;
  std::optional<Episode> finished_;
};

}  // namespace perdure::dashboard
