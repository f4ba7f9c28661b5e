#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "store/admin.pb.h"

namespace perdure::node {

/// Corrects what a node tells the coordinator for how fast its machine really is.
///
/// The node's own CPU time is shared among its shards by their records, so the same work weighs
/// more on a slow machine. A volume shard also weighs for its servers. Cores count only for the
/// part of their time that a hypervisor does not take.
class SpeedMeter {
 public:
  /// Running totals. The last two are the host's, in any one unit.
  struct Sample {
    Instant at;
    Duration node_cpu{};
    std::uint64_t busy = 0;
    std::uint64_t stolen = 0;
  };
  [[nodiscard]] static Sample sample_host(Instant now);

  /// `reply` has the node's nominal size, its replicas, and what their programs use.
  void correct(const Sample& sample, store::AdminReply& reply);

 private:
  void measure(const Sample& sample, const store::AdminReply& reply);

  std::optional<Sample> last_;
  /// These two are by shard.
  std::map<std::uint64_t, std::uint64_t> heads_;
  std::map<std::uint64_t, double> cores_;
  /// Of the host's time lately.
  double busy_ = 0;
  double stolen_ = 0;
};

}  // namespace perdure::node
