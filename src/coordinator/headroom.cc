#include "coordinator/headroom.h"

#include <algorithm>
#include <cmath>

#include "coordinator/symptoms.h"

namespace perdure::coordinator {
namespace {

/// A node sheds from the first load, and down to the second. No taker goes past the second.
constexpr double full_load = 0.85;
constexpr double relieved_load = 0.75;
constexpr double spare_load = 0.8;
/// A move that is in no hurry may bring a node this far, or as far as the giver is.
constexpr double settled_load = 0.6;
/// The same for the part of its memory that a taker's shards use.
constexpr double settled_memory = 0.6;
/// A shard may cost this many times more on its next node, which may be the slower.
constexpr double slowness_max = 2;
/// A node that runs for half of the time has timers that are later than this.
constexpr Duration late_loop = 4ms;

constexpr Duration strain_max = 4s;
constexpr Duration rise_span = 4s;
constexpr Duration fall_span = 60s;
/// A hand-over, the restores, and a measurement.
constexpr Duration shed_shows_after = 8s;
constexpr Duration shed_time_max = 5min;
constexpr Duration rest_min = 5min;
constexpr Duration rest_max = 6h;
/// A rest is forgotten after this many times its length.
constexpr int rest_memory_spans = 3;
constexpr Duration survey_gap_max = 2s;

}  // namespace

void Headroom::observe(const Survey& survey, const Terrain& terrain, const Census& census,
                       bool is_in_upheaval, Instant now) {
  const Duration passed = std::min(now - std::exchange(now_, now), survey_gap_max);
  follow_sheds(survey);
  std::erase_if(gauges_, [&](const auto& one) { return !terrain.may_hold(one.first); });

  if (!survey.knows_sizes()) {
    gauges_.clear();
    is_site_short_ = false;
    return;
  }

  std::map<NodeId, Amount> uses;
  for (const ShardView& shard : survey.shards) {
    if (!shard.owner) continue;
    // A new owner has yet to weigh it.
    uses[*shard.owner] +=
        shard.status.has_use() ? amount_of(shard.status.use()) : census.use_of(shard);
  }
  std::set<std::uint64_t> pools;
  for (const auto& [node, cpu] : survey.cpus) pools.insert(cpu.pool());
  const std::set<NodeId> late = find_late_loops(survey, terrain, late_loop);

  std::vector<double> loads;
  for (const auto& [node, size] : survey.sizes) {
    if (!terrain.may_hold(node)) continue;
    Gauge& gauge = gauges_[node];
    gauge.size = amount_of(size);
    gauge.use = uses[node];
    gauge.is_late = late.contains(node);
    if (const auto cpu = survey.cpus.find(node); cpu != survey.cpus.end()) {
      const double cores = cpu->second.millicores() / 1000.0;
      gauge.pool = cpu->second.pool();
      gauge.pool_cores = pools.size() > 1 ? cores : 0;
      gauge.pool_load = cpu->second.taken_millicores() / 1000.0 / cores;
      // Then the pool's load says it all.
      if (gauge.size.cores >= cores) gauge.size.cores = 0;
    }
    const double load = load_of(gauge, 0, 0);
    const bool counts = !is_in_upheaval;
    gauge.strain = std::clamp(gauge.strain + (counts && load >= full_load ? passed : -passed),
                              Duration{}, strain_max);
    const Duration span = load > gauge.usual_load ? rise_span : fall_span;
    if (counts) gauge.usual_load = std::lerp(gauge.usual_load, load, 1.0 * passed / span);
    loads.push_back(gauge.usual_load);
  }
  const auto is_high = [](double load) { return load > spare_load; };
  is_site_short_ = 2 * std::ranges::count_if(loads, is_high) > std::ssize(loads);
}

void Headroom::follow_sheds(const Survey& survey) {
  for (Shed& shed : sheds_) {
    if (shed.shard >= survey.shards.size() || now_ - shed.began >= shed_time_max) continue;
    const ShardView& shard = survey.shards[shed.shard];
    const bool is_leaving =
        shard.owner == shed.giver &&
        (shard.status.changing() || shard.config().members(0) != shed.giver.value());
    if (is_leaving) shed.at = now_;
  }
  std::erase_if(sheds_, [&](const Shed& shed) { return now_ - shed.at >= shed_shows_after; });
  std::erase_if(rests_, [&](const auto& entry) {
    return now_ - entry.second.since >= rest_memory_spans * entry.second.length;
  });
}

double Headroom::load_of(const Gauge& gauge, double own_cores, double pool_cores) {
  double load = gauge.is_late ? 1 : 0;
  if (gauge.size.cores > 0) load = std::max(load, (gauge.use.cores + own_cores) / gauge.size.cores);
  if (gauge.pool_cores > 0) load = std::max(load, gauge.pool_load + pool_cores / gauge.pool_cores);
  return load;
}

double Headroom::load_with(NodeId node, double cores) const {
  if (!gauges_.contains(node)) return 0;
  double own_cores = cores;
  double pool_cores = cores;
  for (const auto& [began, at, shard, giver, taker, use] : sheds_) {
    own_cores += use.cores * ((taker == node) - (giver == node));
    pool_cores += use.cores * (share_a_pool(taker, node) - share_a_pool(giver, node));
  }
  return load_of(gauges_.at(node), own_cores, pool_cores);
}

bool Headroom::share_a_pool(NodeId one, NodeId other) const {
  return gauges_.contains(one) && gauges_.contains(other) && gauges_.at(one).pool_cores > 0 &&
         gauges_.at(one).pool == gauges_.at(other).pool;
}

bool Headroom::is_resting(NodeId node) const {
  return rests_.contains(node) && now_ - rests_.at(node).since < rests_.at(node).length;
}

bool Headroom::must_shed(NodeId node) const {
  return gauges_.contains(node) && gauges_.at(node).strain == strain_max &&
         load(node) > relieved_load;
}

bool Headroom::is_short(NodeId node) const {
  return std::ranges::count(sheds_, node, &Shed::giver) > 0 ||
         (gauges_.contains(node) && gauges_.at(node).strain == strain_max);
}

bool Headroom::has_spare(NodeId node) const {
  return !gauges_.contains(node) || gauges_.at(node).usual_load <= spare_load;
}

bool Headroom::may_relieve(NodeId taker, NodeId giver, Amount use) const {
  if (!gauges_.contains(taker) || !gauges_.contains(giver) || share_a_pool(taker, giver) ||
      is_resting(taker)) {
    return false;
  }
  const Gauge& to = gauges_.at(taker);
  const Gauge& from = gauges_.at(giver);
  double memory_bytes = to.use.memory_bytes + use.memory_bytes;
  for (const Shed& shed : sheds_) memory_bytes += shed.taker == taker ? shed.use.memory_bytes : 0;
  return has_spare(taker) && load_with(taker, use.cores) <= relieved_load &&
         memory_bytes / to.size.memory_bytes <=
             std::max(settled_memory, from.use.memory_bytes / from.size.memory_bytes);
}

bool Headroom::may_settle(NodeId taker, NodeId giver, Amount use) const {
  if (is_resting(taker)) return false;
  if (!gauges_.contains(taker) || share_a_pool(taker, giver)) return true;
  const Gauge& gauge = gauges_.at(taker);
  const double excess = std::max(0.0, gauge.usual_load - load_of(gauge, 0, 0));
  const double givers = gauges_.contains(giver) ? gauges_.at(giver).usual_load : 0;
  return excess + load_with(taker, slowness_max * use.cores) <=
         std::clamp(givers, settled_load, spare_load);
}

void Headroom::note_shed(const ShardView& shard, NodeId taker, Amount use) {
  const NodeId giver = *shard.owner;
  sheds_.push_back({now_, now_, shard.config().shard(), giver, taker, use});
  Rest& rest = rests_.try_emplace(giver, now_, rest_min).first->second;
  if (!is_resting(giver)) rest.length = std::min(2 * rest.length, rest_max);
  rest.since = now_;
}

void Headroom::save(Notes& notes, Ages ages) const {
  for (const auto& [node, rest] : rests_) {
    Notes::Node& noted = (*notes.mutable_nodes())[node.value()];
    noted.set_shed_ms(ages.of(rest.since));
    noted.set_rests_for_ms(rest.length / 1ms);
  }
}

void Headroom::recall(const Notes& notes, Ages ages) {
  for (const auto& [node, noted] : notes.nodes()) {
    if (!noted.has_shed_ms()) continue;
    rests_[NodeId{node}] = {ages.instant(noted.shed_ms()), 1ms * noted.rests_for_ms()};
  }
}

}  // namespace perdure::coordinator
