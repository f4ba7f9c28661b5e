#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "node/cpu_pool.h"
#include "store/admin.pb.h"

namespace perdure::node {

/// Tells the coordinator how full a node's cores are, and what each of its shards costs there.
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
    CpuPool pool;
  };
  [[nodiscard]] static Sample sample_host(Instant now, Duration servers_cpu);

  /// `reply` has the node's nominal size, its replicas, and what their programs use.
  void correct(const Sample& sample, store::AdminReply& reply);

 private:
  void measure(const Sample& sample, const store::AdminReply& reply);

  std::optional<Sample> last_;
  /// These two are by shard.
  std::map<std::uint64_t, std::uint64_t> heads_;
  std::map<std::uint64_t, double> cores_;
  std::optional<store::CpuStatus> cpu_;
};

}  // namespace perdure::node
