#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "store/admin.pb.h"

namespace perdure::node {

/// Tells the coordinator how much CPU time each of a node's shards takes.
///
/// The node's own CPU time is shared among its shards by their records, so the same work weighs
/// more on a slow machine. Its servers' is shared among its volume shards in the same way.
class SpeedMeter {
 public:
  /// Running totals.
  struct Sample {
    Instant at;
    Duration node_cpu{};
    Duration servers_cpu{};
  };
  [[nodiscard]] static Sample sample_host(Instant now, Duration servers_cpu);

  /// `reply` has the node's replicas, and what their programs use.
  void correct(const Sample& sample, store::AdminReply& reply);

 private:
  void measure(const Sample& sample, const store::AdminReply& reply);

  std::optional<Sample> last_;
  /// These two are by shard.
  std::map<std::uint64_t, std::uint64_t> heads_;
  std::map<std::uint64_t, double> cores_;
};

}  // namespace perdure::node
