#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/id.h"
#include "base/time.h"
#include "remote/remote.pb.h"

namespace perdure::dashboard {

inline std::string name_of(NodeId node) { return "node-" + std::to_string(node.value()); }

/// Who owns each shard, and how its processes are, from the nodes' answers as they come.
class ShardMap {
 public:
  /// Ballots, by shard.
  using Claims = std::map<std::size_t, std::uint64_t>;

  struct Shard {
    /// Its owner, or while it has none, the last one.
    std::optional<NodeId> node;
    /// Empty while it has an owner.
    std::optional<Instant> unowned_since;
    std::uint64_t ballot = 0;
    /// That ballot came of a hand-over.
    bool is_inherited = false;
    /// As its last owner gave it.
    remote::Tally tally;
  };

  ShardMap(std::size_t count, Instant now) : shards_(count, {.unowned_since = now}) {}

  void on_answer(NodeId node, const remote::Reply& survey, Instant now);
  /// Gives the shards that the node last claimed, even those that another has taken since.
  Claims on_silence(NodeId node, Instant since);

  [[nodiscard]] const std::vector<Shard>& shards() const { return shards_; }
  [[nodiscard]] bool answers(NodeId node) const { return claims_.contains(node); }
  /// Another node has a shard that this one last claimed.
  [[nodiscard]] bool is_superseded(NodeId node) const;

 private:
  void release(NodeId node, std::size_t shard, Instant now);

  std::vector<Shard> shards_;
  std::map<NodeId, Claims> claims_;
};

}  // namespace perdure::dashboard
