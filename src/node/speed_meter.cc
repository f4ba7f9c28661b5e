#include "node/speed_meter.h"

#include <algorithm>
#include <cmath>
#include <ctime>

namespace perdure::node {
namespace {

/// Surveys come about once a second.
constexpr Duration period_min = 900ms;
/// What a record costs a follower's node, over what it costs its owner's.
constexpr double followed_weight = 0.25;

bool is_volume_shard(const store::ShardStatus& status) {
  return status.config().shard() >= status.config().shard_count();
}

}  // namespace

SpeedMeter::Sample SpeedMeter::sample_host(Instant now, Duration servers_cpu) {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return {now, used.tv_sec * 1s + used.tv_nsec * 1ns, servers_cpu};
}

void SpeedMeter::measure(const Sample& sample, const store::AdminReply& reply) {
  const std::optional<Sample> last = std::exchange(last_, sample);
  const auto earlier_heads = std::exchange(heads_, {});
  double records = 0;
  double served_records = 0;
  std::vector<std::pair<const store::ShardStatus*, double>> owned;
  for (const store::ShardStatus& status : reply.shards()) {
    const std::uint64_t shard = status.config().shard();
    const std::uint64_t head = heads_[shard] = status.head_index();
    if (!earlier_heads.contains(shard)) continue;
    const auto added = static_cast<double>(head - std::min(head, earlier_heads.at(shard)));
    records += status.owned() ? added : followed_weight * added;
    if (status.owned()) owned.emplace_back(&status, added);
    if (status.owned() && is_volume_shard(status)) served_records += added + 1;
  }
  cores_.clear();
  if (!last) return;
  const Duration passed = sample.at - last->at;
  const double cores = 1.0 * (sample.node_cpu - last->node_cpu) / passed;
  // The total falls when a server host ends.
  const double servers_cores =
      std::max(0.0, 1.0 * (sample.servers_cpu - last->servers_cpu) / passed);
  for (const auto& [status, added] : owned) {
    double& share = cores_[status->config().shard()] = cores * added / std::max(records, 1.0);
    // Servers that only answer reads log nothing.
    if (is_volume_shard(*status)) share += servers_cores * (added + 1) / served_records;
  }
}

void SpeedMeter::correct(const Sample& sample, store::AdminReply& reply) {
  if (!last_ || sample.at - last_->at >= period_min) measure(sample, reply);
  for (store::ShardStatus& status : *reply.mutable_shards()) {
    const auto cores = cores_.find(status.config().shard());
    if (cores == cores_.end() || !status.owned()) continue;
    if (!is_volume_shard(status) && !status.has_use()) continue;
    status.mutable_use()->set_millicores(status.use().millicores() +
                                         std::lround(1000 * cores->second));
  }
}

}  // namespace perdure::node
