#include "coordinator/headroom.h"

#include <algorithm>
#include <cmath>

#include "coordinator/symptoms.h"

namespace perdure::coordinator {
namespace {

/// A load that lies so far above the median's, or else the least.
struct Mark {
  double above_median;
  double least;

  [[nodiscard]] double at(double median) const { return std::max(median + above_median, least); }
};

/// A node sheds from the first load, and down to the second.
constexpr Mark full_mark{.above_median = 0.25, .least = 0.95};
constexpr Mark relieved_mark{.above_median = 0.12, .least = 0.8};
/// What a full host is taken to want if its checkpoints fall behind.
constexpr Mark behind_mark{.above_median = 0.3, .least = 1.05};
/// A taker stays this far below the giver.
constexpr double gain_min = 0.1;
/// Idle time shows what a host wants up to the first load, and from the second on not at all. One
/// that lacks half of its cores is still idle for a twentieth of the time.
constexpr double plain_load = 0.75;
constexpr double saturated_load = 0.9;
/// No taker goes past this, but by one shard from a giver that lacks much or is kept waiting.
constexpr double taker_load_max = 0.86;
/// Stolen time comes in spells, so a taker has at least this part of the median's speed.
constexpr double taker_speed_min = 0.85;
constexpr double spare_load = 0.8;
/// A move that is in no hurry may bring a node this far, or as far as the giver is.
constexpr double settled_load = 0.6;
/// The same for the part of its memory that a taker's shards use.
constexpr double settled_memory = 0.6;
/// A shard may cost this many times more on its next node, which may be the slower.
constexpr double slowness_max = 2;
/// A node that runs for half of the time has timers that are later than this.
constexpr Duration late_loop = 4ms;
constexpr double late_load = 1.25;
/// A host is robbed if its speed is under this part of the median's.
constexpr double robbed_speed = 0.75;
constexpr double speed_min = 0.1;
/// The stolen time of a host that wants less than this part of its cores says little.
constexpr double telling_load = 0.25;
/// Shards that use less are not worth a pause.
constexpr double idle_cores = 0.05;

constexpr Duration strain_max = 4s;
/// Strain grows so much faster from this load on, and so much more slowly with an excuse.
constexpr double dire_load = 1.4;
constexpr int dire_haste = 2;
constexpr int excused_delay = 8;
/// After so long, starts and resumes no longer excuse a loop that is far later than others'.
constexpr Duration rush_time_usual = 4s;
/// A host that lacks only a little rides out a short spell.
constexpr int mild_delay = 2;
/// Work that is this late endangers leases, and is on its way to a call's 30 s.
constexpr Duration lag_max = 10s;
/// A site sheds at most this part of its shards at once, and as many again in each span.
constexpr double shed_burst_share = 0.05;
constexpr double shed_burst_min = 32;
constexpr Duration shed_burst_span = 30s;
constexpr Duration speed_span = 2s;
constexpr Duration rise_span = 4s;
constexpr Duration fall_span = 60s;
/// A hand-over, the restores, and a measurement.
constexpr Duration shed_shows_after = 8s;
constexpr Duration shed_time_max = 5min;
/// For so long a node that has shed is no taker, and goes on shedding until it is relieved.
constexpr Duration relief_rest = 20s;
constexpr Duration rest_min = 5min;
constexpr Duration rest_max = 6h;
/// A rest is forgotten after this many times its length.
constexpr int rest_memory_spans = 3;
constexpr Duration survey_gap_max = 2s;

}  // namespace

void Headroom::observe(const Survey& survey, const Terrain& terrain, const Census& census,
                       Season season, Instant now) {
  const Duration passed = std::min(now - std::exchange(now_, now), survey_gap_max);
  std::erase_if(gauges_, [&](const auto& one) { return !terrain.may_hold(one.first); });
  if (survey.knows_sizes()) {
    read_gauges(survey, terrain, census, passed);
  } else {
    gauges_.clear();
  }
  follow_sheds(survey);
  sheds_max_ =
      std::max(shed_burst_min, shed_burst_share * static_cast<double>(survey.shards.size()));
  recent_sheds_ = std::max(0.0, recent_sheds_ - sheds_max_ * (1.0 * passed / shed_burst_span));

  site_speed_ = median_of(&Gauge::speed);
  std::set<std::uint64_t> rushed_pools;
  for (const NodeId node : survey.rushed) {
    if (survey.cpus.contains(node)) rushed_pools.insert(survey.cpus.at(node).pool());
  }
  for (auto& [node, gauge] : gauges_) {
    if (!survey.answered.contains(node)) continue;
    gauge.is_rushed = survey.rushed.contains(node);
    gauge.rushed_for = gauge.is_rushed ? gauge.rushed_for + passed : Duration{};
    const bool straggles = gauge.is_late && gauge.rushed_for > rush_time_usual;
    const bool is_rushed =
        gauge.is_rushed || (gauge.pool_cores > 0 && rushed_pools.contains(gauge.pool));
    const double mark = has_just_shed(node) ? relieved_load() : full_load();
    const bool is_excused = (season.is_settling || is_rushed) && !is_robbed(gauge) && !straggles;
    follow_load(gauge, mark, is_excused, passed);
  }
  site_load_ = median_of(&Gauge::recent_load);
  is_site_short_ = median_of(&Gauge::usual_load) > spare_load;
  is_busy_ = mean_load() > plain_load;
  is_just_back_ = season.is_just_back;
}

void Headroom::read_gauges(const Survey& survey, const Terrain& terrain, const Census& census,
                           Duration passed) {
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

  for (const auto& [node, size] : survey.sizes) {
    if (!terrain.may_hold(node)) continue;
    Gauge& gauge = gauges_[node];
    gauge.size = amount_of(size);
    gauge.use = uses[node];
    gauge.is_late = late.contains(node);
    if (!survey.cpus.contains(node)) continue;
    const store::CpuStatus& cpu = survey.cpus.at(node);
    const double cores = cpu.millicores() / 1000.0;
    gauge.is_behind = cpu.is_behind();
    gauge.pool = cpu.pool();
    gauge.pool_cores = pools.size() > 1 ? cores : 0;
    gauge.pool_load = cpu.taken_millicores() / 1000.0 / cores;
    const double stolen =
        cpu.stolen_millicores() / 1000.0 / cores / std::max(gauge.pool_load, telling_load);
    gauge.speed =
        std::lerp(gauge.speed, std::max(1 - stolen, speed_min), 1.0 * passed / speed_span);
    // Then the pool's load says it all.
    if (gauge.size.cores >= cores) gauge.size.cores = 0;
  }
}

void Headroom::follow_load(Gauge& gauge, double mark, bool is_excused, Duration passed) const {
  const double shown = std::min(load_of(gauge, 0, 0), 1.0);
  // A new coordinator must not take a busy site for an idle one.
  if (std::exchange(gauge.is_new, false)) gauge.recent_load = shown;
  gauge.recent_load = std::lerp(gauge.recent_load, shown, 1.0 * passed / rise_span);
  const Duration span = shown > gauge.usual_load ? rise_span : fall_span;
  if (!is_excused) gauge.usual_load = std::lerp(gauge.usual_load, shown, 1.0 * passed / span);

  const double wanted = std::max({gauge.pool_load, site_load_ * site_speed_ / gauge.speed,
                                  gauge.is_behind ? behind_mark.at(site_load_) : 0});
  // Threads that wait for a stolen core leave the others idle.
  const double doubt = gauge.is_late && is_robbed(gauge)
                           ? 1
                           : (gauge.pool_load - plain_load) / (saturated_load - plain_load);
  gauge.pool_load = std::lerp(gauge.pool_load, wanted, std::clamp(doubt, 0.0, 1.0));

  const Duration growth = is_excused ? passed / excused_delay : passed;
  const double load = load_of(gauge, 0, 0);
  gauge.strain += load < mark         ? -passed
                  : load >= dire_load ? dire_haste * growth
                  : gauge.is_late     ? growth
                                      : growth / mild_delay;
  gauge.strain = std::clamp(gauge.strain, Duration{}, strain_max);
  gauge.lag +=
      load < mark ? -passed : std::chrono::duration_cast<Duration>(growth * (1 - 1 / load));
  gauge.lag = std::clamp(gauge.lag, Duration{}, lag_max);
}

void Headroom::follow_sheds(const Survey& survey) {
  for (Shed& shed : sheds_) {
    if (shed.shard >= survey.shards.size() || now_ - shed.began >= shed_time_max) continue;
    const ShardView& shard = survey.shards[shed.shard];
    const bool is_leaving =
        store::takes_part(shard.config(), shed.giver) && shard.status.changing();
    if (is_leaving) shed.at = now_;
  }
  std::erase_if(sheds_, [&](const Shed& shed) { return now_ - shed.at >= shed_shows_after; });
  std::erase_if(rests_, [&](const auto& entry) {
    return now_ - entry.second.since >= rest_memory_spans * entry.second.length;
  });
  coming_cores_.clear();
  for (auto& [node, gauge] : gauges_) {
    gauge.coming = {};
    gauge.is_giver = false;
  }
  for (const Shed& shed : sheds_) count(shed);
}

void Headroom::count(const Shed& shed) {
  if (!gauges_.contains(shed.giver) || !gauges_.contains(shed.taker)) return;
  Gauge& from = gauges_.at(shed.giver);
  Gauge& to = gauges_.at(shed.taker);
  from.is_giver = true;
  from.coming.cores -= shed.use.cores;
  to.coming += shed.use;
  coming_cores_[from.pool] -= shed.use.cores;
  coming_cores_[to.pool] += shed.use.cores;
}

double Headroom::median_of(double Gauge::* figure) const {
  std::vector<double> figures;
  figures.reserve(gauges_.size());
  for (const auto& [node, gauge] : gauges_) figures.push_back(gauge.*figure);
  if (figures.empty()) return Gauge{}.*figure;
  const auto median = figures.begin() + (std::ssize(figures) - 1) / 2;
  std::ranges::nth_element(figures, median);
  return *median;
}

double Headroom::mean_load() const {
  double sum = 0;
  for (const auto& [node, gauge] : gauges_) sum += gauge.recent_load;
  return sum / std::max(1.0, static_cast<double>(gauges_.size()));
}

double Headroom::full_load() const { return full_mark.at(site_load_); }

double Headroom::relieved_load() const { return relieved_mark.at(site_load_); }

double Headroom::load_of(const Gauge& gauge, double own_cores, double pool_cores) {
  double load = !gauge.is_late ? 0 : gauge.is_behind ? dire_load : late_load;
  if (gauge.size.cores > 0) load = std::max(load, (gauge.use.cores + own_cores) / gauge.size.cores);
  if (gauge.pool_cores > 0) {
    load = std::max(load, gauge.pool_load + pool_cores / (gauge.pool_cores * gauge.speed));
  }
  return load;
}

double Headroom::load_with(NodeId node, double cores) const {
  if (!gauges_.contains(node)) return 0;
  const Gauge& gauge = gauges_.at(node);
  const double pool_cores = coming_cores_.contains(gauge.pool) ? coming_cores_.at(gauge.pool) : 0;
  return load_of(gauge, gauge.coming.cores + cores, pool_cores + cores);
}

std::string Headroom::describe(NodeId node) const {
  const Gauge& gauge = gauges_.at(node);
  return fmt::format("load {:.2f}, {:.0f}% stolen{}{}", load(node), 100 * (1 - gauge.speed),
                     gauge.is_late ? ", late loop" : "",
                     gauge.is_behind ? ", late checkpoints" : "");
}

bool Headroom::is_robbed(const Gauge& gauge) const {
  return gauge.speed < robbed_speed * site_speed_;
}

bool Headroom::share_a_pool(NodeId one, NodeId other) const {
  return gauges_.contains(one) && gauges_.contains(other) && gauges_.at(one).pool_cores > 0 &&
         gauges_.at(one).pool == gauges_.at(other).pool;
}

bool Headroom::has_just_shed(NodeId node) const {
  return rests_.contains(node) && now_ - rests_.at(node).since < relief_rest;
}

bool Headroom::is_resting(NodeId node) const {
  return rests_.contains(node) && now_ - rests_.at(node).since < rests_.at(node).length;
}

bool Headroom::must_shed(NodeId node) const {
  return gauges_.contains(node) && gauges_.at(node).strain == strain_max &&
         load(node) > relieved_load();
}

bool Headroom::can_ride_out(NodeId node) const {
  if (!(is_busy_ || is_just_back_) || !gauges_.contains(node)) return false;
  const Gauge& gauge = gauges_.at(node);
  const bool is_swamped = gauge.is_rushed && load_of(gauge, 0, 0) >= dire_load;
  return !gauge.is_behind && gauge.lag < lag_max && !is_swamped && !is_drowning(node);
}

bool Headroom::must_shed_replicas(NodeId node) const {
  if (!must_shed(node)) return false;
  const Gauge& gauge = gauges_.at(node);
  return gauge.pool_cores > 0 && gauge.pool_load >= full_load() && gauge.use.cores < idle_cores;
}

bool Headroom::is_short(NodeId node) const {
  return gauges_.contains(node) &&
         (gauges_.at(node).is_giver || gauges_.at(node).strain == strain_max);
}

bool Headroom::is_dire(NodeId node) const { return load(node) >= dire_load; }

bool Headroom::is_drowning(NodeId node) const {
  return !is_busy_ && gauges_.contains(node) && gauges_.at(node).is_late &&
         load_of(gauges_.at(node), 0, 0) >= dire_load;
}

bool Headroom::is_slow(NodeId node) const {
  return gauges_.contains(node) && (gauges_.at(node).is_late || is_robbed(gauges_.at(node)));
}

bool Headroom::has_spare(NodeId node) const {
  return !gauges_.contains(node) ||
         (gauges_.at(node).usual_load <= spare_load && !is_robbed(gauges_.at(node)));
}

bool Headroom::is_site_full() const { return site_load_ > saturated_load; }

bool Headroom::may_relieve(NodeId taker, NodeId giver, Amount use) const {
  const bool is_urgent = is_dire(giver) || (gauges_.contains(giver) && gauges_.at(giver).is_late);
  const double most = taker_load_max + (is_urgent ? load_with(taker, use.cores) - load(taker) : 0);
  return stays_under(std::min(most, load(giver) - gain_min), taker, giver, use);
}

bool Headroom::has_room(NodeId taker, NodeId giver, Amount use) const {
  return !is_resting(taker) &&
         stays_under(std::min(relieved_load(), taker_load_max), taker, giver, use);
}

bool Headroom::stays_under(double limit, NodeId taker, NodeId giver, Amount use) const {
  if (!gauges_.contains(taker) || !gauges_.contains(giver) || share_a_pool(taker, giver) ||
      is_slow(taker) || has_just_shed(taker)) {
    return false;
  }
  const Gauge& to = gauges_.at(taker);
  const Gauge& from = gauges_.at(giver);
  if (to.is_behind || to.speed < taker_speed_min * site_speed_) return false;
  // One quiet second proves little.
  const double excess = std::max(0.0, to.recent_load - load_of(to, 0, 0));
  return excess + load_with(taker, use.cores) <= limit &&
         (to.use.memory_bytes + to.coming.memory_bytes + use.memory_bytes) / to.size.memory_bytes <=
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

void Headroom::note_shed(const ShardView& shard, NodeId giver, NodeId taker, Amount use) {
  // An earlier try was refused.
  const std::size_t earlier = std::erase_if(sheds_, [&](const Shed& shed) {
    return shed.shard == shard.config().shard() && shed.giver == giver;
  });
  count(sheds_.emplace_back(now_, now_, shard.config().shard(), giver, taker, use));
  if (earlier == 0) ++recent_sheds_;
  Rest& rest = rests_.try_emplace(giver, now_, rest_min).first->second;
  if (!is_resting(giver)) rest.length = std::min(2 * rest.length, rest_max);
  rest.since = now_;
}

void Headroom::save(Notes& notes, Ages ages) const {
  notes.set_recent_sheds(recent_sheds_);
  for (const auto& [node, rest] : rests_) {
    Notes::Node& noted = (*notes.mutable_nodes())[node.value()];
    noted.set_shed_ms(ages.of(rest.since));
    noted.set_rests_for_ms(rest.length / 1ms);
  }
}

void Headroom::recall(const Notes& notes, Ages ages) {
  recent_sheds_ = notes.recent_sheds();
  for (const auto& [node, noted] : notes.nodes()) {
    if (!noted.has_shed_ms()) continue;
    rests_[NodeId{node}] = {ages.instant(noted.shed_ms()), 1ms * noted.rests_for_ms()};
  }
}

}  // namespace perdure::coordinator
