#include "node/speed_meter.h"

#include <array>
#include <cmath>
#include <ctime>
#include <sstream>

#include "base/file.h"

namespace perdure::node {
namespace {

constexpr Duration period_min = 2s;
/// As long as the coordinator averages a use of cores over.
constexpr Duration theft_memory = 100s;
/// What a record costs a follower's node, and a volume's server, over what it costs its owner's.
constexpr double followed_weight = 0.25;
constexpr double server_weight = 1;

}  // namespace

SpeedMeter::Sample SpeedMeter::sample_host(Instant now) {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  std::istringstream line(read_file("/proc/stat").value_or(""));
  std::string label;
  line >> label;
  std::array<std::uint64_t, 8> ticks{};
  for (std::uint64_t& count : ticks) line >> count;
  const auto [user, nice, system, idle, waiting, interrupts, soft_interrupts, stolen] = ticks;
  return {now, used.tv_sec * 1s + used.tv_nsec * 1ns,
          user + nice + system + interrupts + soft_interrupts, stolen};
}

void SpeedMeter::measure(const Sample& sample, const store::AdminReply& reply) {
  const std::optional<Sample> last = std::exchange(last_, sample);
  const auto earlier_heads = std::exchange(heads_, {});
  cores_.clear();
  double records = 0;
  for (const store::ShardStatus& status : reply.shards()) {
    const std::uint64_t shard = status.config().shard();
    const std::uint64_t head = heads_[shard] = status.head_index();
    if (!earlier_heads.contains(shard)) continue;
    const auto added = static_cast<double>(head - std::min(head, earlier_heads.at(shard)));
    records += status.owned() ? added : followed_weight * added;
    if (status.owned()) cores_[shard] = added;
  }
  if (!last) return;
  const Duration passed = sample.at - last->at;
  const double cores = 1.0 * (sample.node_cpu - last->node_cpu) / passed;
  for (auto& [shard, share] : cores_) share *= cores / std::max(records, 1.0);

  const double kept = std::exp(-1.0 * passed / theft_memory);
  const auto since = [](std::uint64_t now, std::uint64_t then) {
    return static_cast<double>(now - std::min(now, then));
  };
  busy_ = kept * busy_ + since(sample.busy, last->busy);
  stolen_ = kept * stolen_ + since(sample.stolen, last->stolen);
}

void SpeedMeter::correct(const Sample& sample, store::AdminReply& reply) {
  if (!last_ || sample.at - last_->at >= period_min) measure(sample, reply);
  for (store::ShardStatus& status : *reply.mutable_shards()) {
    const auto cores = cores_.find(status.config().shard());
    const bool has_servers = status.config().shard() >= status.config().shard_count();
    if (cores == cores_.end() || !status.owned() || !(has_servers || status.has_use())) continue;
    const double millicores = 1000 * cores->second * (has_servers ? 1 + server_weight : 1);
    status.mutable_use()->set_millicores(status.use().millicores() + std::lround(millicores));
  }
  if (stolen_ == 0) return;
  const double given = std::max(busy_ / (busy_ + stolen_), 0.25);
  reply.mutable_size()->set_millicores(std::lround(given * reply.size().millicores()));
}

}  // namespace perdure::node
