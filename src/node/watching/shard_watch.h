#pragma once

#include <map>
#include <string>

#include "node/shard.h"
#include "node/watching/event_log.h"

namespace perdure::node {

/// Turns what becomes of a node's replicas into events, and speaks for those without an owner.
class ShardWatch {
 public:
  ShardWatch(io::Loop& loop, const store::Store& store, EventLog& events, NodeId self);

  void on_owned(ShardId id, Shard& shard);
  void on_unreadable(ShardId id, std::string_view why);
  void on_lost(ShardId id);
  void on_quiesce();
  void on_stop_abandoned();

  /// The shards that this node has had to take over more than once in the last two minutes.
  [[nodiscard]] std::size_t unsteady_count() const;

  /// Adds what this node's replicas have of the survey's `unowned` shards.
  void remember(const remote::Request::Survey& survey, remote::Reply& reply) const;

 private:
  struct Trouble {
    Instant since;
    bool is_noted = false;
  };

  void look();
  void look_at_room();
  void look_at(const store::ShardStatus& status);

  io::Loop& loop_;
  const store::Store& store_;
  EventLog& events_;
  NodeId self_;
  std::map<ShardId, Trouble> troubles_;
  /// When each shard last came here with no hand-over, and the time before that.
  std::map<ShardId, std::pair<Instant, std::optional<Instant>>> takeovers_;
  std::optional<Instant> disk_low_at_;
  bool disk_fails_ = false;
  bool is_stopping_ = false;
  Hold timer_;
};

}  // namespace perdure::node
