#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/id.h"
#include "names/witness.pb.h"

namespace perdure::names {

/// What the nodes have answered about some servers that are starting, and whether it is enough to
/// know every position of theirs that any shard has committed or ever will.
class Census {
 public:
  /// A shard that holds servers back.
  struct Gap {
    ShardId shard;
    /// Its members, as far as they are known.
    std::vector<NodeId> nodes;
    /// Too few of them have answered. Otherwise it has no owner, and asking again may help.
    bool lacks_answers = false;
    /// If set, only these servers wait.
    std::optional<std::set<std::string>> servers;
    std::string reason;
  };

  struct Terms {
    /// Every node of the site has answered.
    bool all_heard = false;
    /// An earlier incarnation may still run. Only the fences stop it, so like any record they must
    /// be on a quorum of each shard to outlast a disk that is lost.
    bool needs_quorums = false;
  };

  explicit Census(std::uint64_t shard_count);

  void add(NodeId node, const Inquiry& inquiry, const Testimony& testimony);
  [[nodiscard]] bool has_heard(NodeId node) const { return heard_.contains(node); }
  /// If a shard lacks answers, every server waits, and that is the only gap that is given.
  [[nodiscard]] std::vector<Gap> find_gaps(const Terms& terms);
  /// How many shards have been passed with no word from an owner. One may still be reading.
  [[nodiscard]] std::size_t count_unowned() const { return unowned_.size(); }
  /// Incarnation 0 if nobody has seen any.
  [[nodiscard]] Position highest(const std::string& server) const;

 private:
  struct Answer {
    Testimony::Replica replica;
    std::set<std::string> writing;
  };
  using Answers = std::map<NodeId, Answer>;

  [[nodiscard]] std::optional<Gap> judge(ShardId shard, const Answers& answers, bool needs_quorum);

  void resize(std::uint64_t shard_count);

  std::uint64_t shard_count_ = 0;
  bool is_count_stored_ = false;
  /// Otherwise the nodes that have answered may all be retired ones, which know of no others.
  bool has_any_replica_ = false;
  /// The shards that may have more to say.
  std::map<ShardId, Answers> open_;
  std::set<NodeId> heard_;
  std::set<ShardId> unowned_;
  std::map<std::string, Position> highest_;
};

}  // namespace perdure::names
