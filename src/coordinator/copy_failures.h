#pragma once

#include <map>

#include "coordinator/notes.h"
#include "coordinator/placement.h"
#include "coordinator/survey.h"

namespace perdure::coordinator {

/// Remembers on which nodes a volume shard's copies or servers have been failing.
class CopyFailures {
 public:
  explicit CopyFailures(Patience patience) : patience_(patience) {}

  void observe(const Survey& survey, Instant now);
  /// That newcomer's disk proved too small.
  void note(const ShardView& shard, NodeId node, Instant now);
  /// That member has failed for as long as a lost one is waited for, and most others do not fail.
  [[nodiscard]] bool is_to_leave(const ShardView& shard, NodeId node) const;
  /// The node should not be given the shard, or a replica of it.
  [[nodiscard]] bool has_failed_lately(const ShardView& shard, NodeId node) const;

  void save(Notes& notes, Ages ages) const;
  void recall(const Notes& notes, Ages ages);

 private:
  struct Spell {
    Instant began;
    Instant last_seen;
  };

  Patience patience_;
  /// By shard and node.
  std::map<std::pair<std::uint64_t, NodeId>, Spell> spells_;
};

}  // namespace perdure::coordinator
