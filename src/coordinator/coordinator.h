#pragma once

#include <set>
#include <vector>

#include "control/store.h"
#include "coordinator/node_admin.h"
#include "coordinator/placement.h"
#include "coordinator/plan.pb.h"

namespace perdure::coordinator {

/// Stands for election. While elected, it places a new site's shards and creates them. It keeps
/// nothing of its own, and two that both think that they are elected do no harm.
///
/// Creating a shard lets its replicas start empty, which would be wrong for a node that has lost
/// its disk. So each round first hears from the nodes, then reads which shards are still uncreated,
/// and then writes only to those same connections. However late a request is, it cannot reach a
/// node that has restarted since the plan was read.
class Coordinator {
 public:
  struct Options {
    std::vector<NodePlace> nodes;
    std::map<NodeId, io::Address> addresses;
    std::size_t shard_count = 0;
    /// For this long a shard waits for all its members, so that its home can be its first owner.
    Duration patience = 5s;
  };

  Coordinator(io::Loop& loop, io::Network& network, control::Store& control, Options options);

 private:
  using Replies = NodeAdmin::Replies;

  void begin_round();
  void end_round(const Result<>& outcome);
  void read_plan(Replies survey);
  Result<> on_plan(const std::optional<control::Item>& item, const Replies& survey);
  void create(ShardPlan plan, control::Revision revision, const Replies& survey);
  void record(ShardPlan plan, control::Revision revision, const std::set<std::uint64_t>& created);
  void write_plan(const ShardPlan& plan, control::Revision revision);

  io::Loop& loop_;
  control::Store& control_;
  Options options_;
  NodeAdmin nodes_;
  bool elected_ = false;
  Instant elected_at_;
  /// What the plan said when it was last read.
  enum class Stage : std::uint8_t { unknown, creating, created } stage_ = Stage::unknown;
  std::string last_trouble_;
  Instant started_at_;
  Hold timer_;
  Lifetime lifetime_;
};

}  // namespace perdure::coordinator
