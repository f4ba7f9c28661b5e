#include "coordinator/headroom.h"

#include <algorithm>
#include <cmath>

namespace perdure::coordinator {
namespace {

/// The mark is this many times the median load, within these bounds. A shorter wait than the first
/// is not worth a move, and a longer one than the second soon breaks a promise.
constexpr double mark_factor = 6;
constexpr Duration mark_min = 100ms;
constexpr Duration mark_max = 1s;
/// It is this many times higher, within these bounds, for a host that is starting or resuming
/// processes.
constexpr int excuse_factor = 4;
constexpr Duration excused_mark_min = 800ms;
constexpr Duration excused_mark_max = 1500ms;
/// From this load on, a node's servers hold up their callers for longer than a move would.
constexpr Duration drowning_load = 800ms;
/// A dire load is this many times the mark, and this long.
constexpr int dire_factor = 2;
constexpr Duration dire_min = 300ms;
/// A node has CPU time to spare below the first wait for it, and is full from the second.
constexpr Duration spare_wait = 20ms;
constexpr Duration full_wait = mark_min;

/// A node is short after this long at 1.75 times the mark. However far past it, that
/// takes two surveys, so that no single stall moves anything. With an excuse it takes three.
constexpr Duration strain_max = 3s;
constexpr double strain_pace_max = 2;
constexpr double excused_pace_max = 1;
/// A node whose load falls to this part within two surveys is catching up.
constexpr double falling_share = 0.75;

/// A node sheds in waves. Each is the largest of three parts of what it ran. The first follows from
/// the part of its work that it seems to lack time for, by the growth of its load. The second
/// follows from the load itself, which stops growing once programs wait for their answers. The
/// third follows from what it has shed in vain.
constexpr double wave_per_lack = 1.5;
constexpr double wave_per_mark = 0.07;
constexpr double wave_per_shed = 0.5;

/// Each shard that comes to a host is taken to multiply its load by this.
constexpr double arrival_factor = 2;
/// A taker's load stays under the first part of the giver's, and under the mark or the second part.
constexpr int gain_factor = 3;
constexpr int rescue_factor = 8;
/// A shard goes home if its owner has lately waited this many times as long for CPU time. The
/// move's pause grows with the owner's load, so that must be under the second just then, or half
/// the mark.
constexpr double refill_factor = 2;
constexpr Duration refill_load_max = 150ms;
/// Shards that use more of a node's size than the first wait for the rest. No unhurried move takes
/// a node past the second, or the same for its memory, unless the giver is fuller.
constexpr double full_share = 0.9;
constexpr double settled_share = 0.8;
constexpr double settled_memory = 0.6;

constexpr Duration usual_span = 4s;
/// Waits come in bursts of several seconds, and a lull between two must not pass for room.
constexpr Duration long_span = 10s;
/// From the end of a move until the figures of the giver show it, and those of the taker, which
/// must first fall behind.
constexpr Duration giver_shows_after = 2s;
constexpr Duration taker_shows_after = 4s;
/// A giver does not count on a move that has taken longer.
constexpr Duration move_time_usual = 5s;
constexpr Duration move_time_max = 5min;

/// A node that has shed takes nothing for a while. If it must shed again before its rest is
/// forgotten, the next is longer. The same keeps a shard in place, from its third shed on.
constexpr Duration rest_min = 20s;
constexpr Duration rest_max = 6h;
constexpr int rest_factor = 4;
constexpr Duration shard_rest_min = 500ms;
/// The longest for which a rest keeps a node from relieving another.
constexpr Duration relief_rest_max = 60s;
constexpr Duration survey_gap_max = 2s;

Duration times(double factor, Duration time) {
  return std::chrono::duration_cast<Duration>(factor * time);
}

Duration overuse(double cores, Amount size) {
  return times(std::max(0.0, cores / size.cores - full_share), 2s);
}

}  // namespace

auto Headroom::median_of(auto figure) const {
  std::vector<std::decay_t<std::invoke_result_t<decltype(figure), const Gauge&>>> figures;
  figures.reserve(gauges_.size());
  for (const auto& [node, gauge] : gauges_) figures.push_back(std::invoke(figure, gauge));
  if (figures.empty()) figures.emplace_back();
  const auto median = figures.begin() + (std::ssize(figures) - 1) / 2;
  std::ranges::nth_element(figures, median);
  return *median;
}

void Headroom::observe(const Survey& survey, const Terrain& terrain, const Census& census,
                       bool is_settling, Instant now) {
  const Duration passed = std::min(now - std::exchange(now_, now), survey_gap_max);
  std::erase_if(gauges_, [&](const auto& one) {
    return !survey.knows_sizes() || !terrain.may_hold(one.first);
  });
  if (survey.knows_sizes()) read_gauges(survey, terrain, census, passed);

  site_load_ = std::max(median_of(&Gauge::usual),
                        median_of([](const Gauge& gauge) { return gauge.waits.total(); }));
  site_wait_for_cpu_ = median_of(&Gauge::usual_for_cpu);
  median_cores_used_ = median_of([](const Gauge& gauge) { return gauge.use.cores; });
  mark_ = std::clamp(times(mark_factor, site_load_), mark_min, mark_max);

  std::set<std::size_t> rushed_hosts;
  for (const NodeId node : survey.rushed) {
    if (gauges_.contains(node)) rushed_hosts.insert(gauges_.at(node).host);
  }
  hosts_.clear();
  for (auto& [node, gauge] : gauges_) {
    const bool is_excused = is_settling || rushed_hosts.contains(gauge.host);
    if (survey.answered.contains(node)) follow_strain(gauge, is_excused, passed);
    hosts_[gauge.host].is_short |= gauge.short_since.has_value();
  }
  follow_moves(survey);
}

void Headroom::read_gauges(const Survey& survey, const Terrain& terrain, const Census& census,
                           Duration passed) {
  std::map<NodeId, Amount> uses;
  std::map<NodeId, double> peaks;
  for (const ShardView& shard : survey.shards) {
    if (!shard.owner) continue;
    peaks[*shard.owner] += census.peak_use_of(shard).cores;
    // A new owner has yet to weigh it.
    uses[*shard.owner] +=
        shard.status.has_use() ? amount_of(shard.status.use()) : census.use_of(shard);
  }
  has_one_host_ = std::ranges::all_of(terrain.places(), [&](const NodePlace& place) {
    return place.host == terrain.places().front().host;
  });
  for (const auto& [node, size] : survey.sizes) {
    if (!terrain.may_hold(node)) continue;
    // A new coordinator must not take a busy site for an idle one.
    const auto follow = [&, is_new = !gauges_.contains(node)](Duration& mean, Duration latest,
                                                              Duration span) {
      mean += times(is_new ? 1 : 1.0 * passed / span, latest - mean);
    };
    Gauge& gauge = gauges_[node];
    gauge.host = has_one_host_ ? node.value() : terrain.host_of(node);
    gauge.size = amount_of(size);
    gauge.use = uses[node];
    gauge.peak_cores = peaks[node];
    gauge.earlier = {gauge.waits.total(), gauge.earlier[0]};
    gauge.waits = has_one_host_ ? store::Load() : store::Load(survey.delays.at(node));
    follow(gauge.usual, std::min(gauge.waits.total(), 2 * mark_max), usual_span);
    follow(gauge.usual_for_cpu, std::min(gauge.waits.for_cpu(), dire_min), long_span);
  }
}

void Headroom::follow_strain(Gauge& gauge, bool is_excused, Duration passed) const {
  const Duration mark =
      is_excused ? std::clamp(excuse_factor * mark_, excused_mark_min, excused_mark_max) : mark_;
  const Duration waited = gauge.waits.total();
  const double excess = 1.0 * (waited + overuse(gauge.use.cores, gauge.size)) / mark;
  const Duration before = std::ranges::max(gauge.earlier);
  const bool is_catching_up = waited > mark && waited < times(falling_share, before);
  gauge.is_pressed = excess >= 1 && !is_catching_up;
  const double pace = std::min(excess - 0.75, is_excused ? excused_pace_max : strain_pace_max);
  if (gauge.is_pressed) gauge.strain += times(pace, passed);
  if (excess < 1) gauge.strain -= passed;
  gauge.strain = std::clamp(gauge.strain, Duration{}, strain_max);

  if (gauge.strain == Duration{}) gauge.short_since.reset();
  if (gauge.strain == strain_max && !gauge.short_since) {
    gauge.short_since = now_;
    gauge.cores_when_short = 0;
  }
  gauge.cores_when_short = std::max(gauge.cores_when_short, gauge.peak_cores);
}

void Headroom::follow_moves(const Survey& survey) {
  for (Move& move : moves_) {
    if (move.has_landed || move.shard >= survey.shards.size()) continue;
    const ShardView& shard = survey.shards[move.shard];
    move.has_landed = shard.owner == move.taker;
    const bool is_under_way = !shard.owner || shard.status.changing();
    if ((move.has_landed || is_under_way) && now_ - move.began < move_time_max) move.at = now_;
  }
  std::erase_if(moves_, [&](const Move& move) { return now_ - move.at >= taker_shows_after; });
  const auto is_forgotten = [&](const auto& entry) {
    return now_ - entry.second.since >= 3 * entry.second.length + rest_min;
  };
  std::erase_if(node_rests_, is_forgotten);
  std::erase_if(shard_rests_, is_forgotten);
  for (auto& [node, gauge] : gauges_) {
    gauge.cores_shed = gauge.cores_leaving = 0;
    gauge.coming = {};
  }
  for (const Move& move : moves_) count(move);
}

void Headroom::count(const Move& move) {
  if (!gauges_.contains(move.giver) || !gauges_.contains(move.taker)) return;
  Gauge& from = gauges_.at(move.giver);
  Gauge& to = gauges_.at(move.taker);
  ++hosts_.at(to.host).arrivals;
  if (move.has_landed) {
    if (now_ - move.at < giver_shows_after) from.cores_shed += move.use.cores;
    return;
  }
  // It was refused or given up.
  if (move.at != now_) return;
  to.coming += move.use;
  from.cores_leaving += move.use.cores;
  if (now_ - move.began < move_time_usual) from.cores_shed += move.use.cores;
}

std::optional<Duration> Headroom::short_for(NodeId node) const {
  if (!gauges_.contains(node) || !gauges_.at(node).short_since) return std::nullopt;
  return now_ - *gauges_.at(node).short_since;
}

bool Headroom::must_shed(NodeId node) const {
  if (!is_short(node) || !gauges_.at(node).is_pressed) return false;
  const Gauge& gauge = gauges_.at(node);
  if (overuse(cores_used(node), gauge.size) > mark_min / 2) return true;
  if (gauge.waits.total() < mark_ / 2 || gauge.cores_when_short == 0) return false;
  const double growth = std::max(0.0, 0.5 * (gauge.waits.total() - gauge.earlier[1]) / 1s);
  const double wave =
      std::max({wave_per_lack * growth / (1 + growth), wave_per_mark * gauge.waits.total() / mark_,
                wave_per_shed * (1 - gauge.peak_cores / gauge.cores_when_short)});
  return gauge.cores_shed <= wave * gauge.cores_when_short;
}

bool Headroom::is_dire(NodeId node) const {
  if (!gauges_.contains(node)) return false;
  const Gauge& gauge = gauges_.at(node);
  return gauge.waits.total() + overuse(gauge.use.cores, gauge.size) >=
         std::max(dire_factor * mark_, dire_min);
}

bool Headroom::is_drowning(NodeId node) const {
  return gauges_.contains(node) && gauges_.at(node).waits.total() >= drowning_load;
}

bool Headroom::has_spare(NodeId node) const {
  return !gauges_.contains(node) ||
         (gauges_.at(node).usual_for_cpu <= spare_wait && !is_short(node));
}

bool Headroom::is_site_short() const { return site_wait_for_cpu_ > spare_wait; }

bool Headroom::is_site_full() const { return site_wait_for_cpu_ > full_wait; }

double Headroom::growth_of(const Gauge& gauge, int shards) const {
  constexpr int arrivals_max = 20;
  return std::pow(arrival_factor, std::min(hosts_.at(gauge.host).arrivals + shards, arrivals_max));
}

Duration Headroom::load_with(const Gauge& gauge, int shards, double cores) const {
  // One quiet second proves little.
  const Duration waited = std::max(gauge.waits.total(), gauge.usual);
  return times(growth_of(gauge, shards), waited) +
         overuse(gauge.use.cores + gauge.coming.cores + cores, gauge.size);
}

Duration Headroom::load(NodeId node) const {
  return gauges_.contains(node) ? load_with(gauges_.at(node), 0, 0) : Duration{};
}

double Headroom::cores_used(NodeId node) const {
  if (!gauges_.contains(node)) return 0;
  const Gauge& gauge = gauges_.at(node);
  return gauge.use.cores + gauge.coming.cores - gauge.cores_leaving;
}

std::string Headroom::describe(NodeId node) const {
  if (!gauges_.contains(node)) return fmt::format("node-{}", node.value());
  const Gauge& gauge = gauges_.at(node);
  return fmt::format("node-{} (waits {} ms: {}; uses {:.2f} cores)", node.value(),
                     gauge.waits.total() / 1ms, gauge.waits.describe(), gauge.use.cores);
}

std::string Headroom::describe(NodeId giver, std::string_view what, const ShardView& shard,
                               NodeId taker) const {
  const std::string move = fmt::format("{} {} shard {} to {}", describe(giver), what,
                                       shard.config().shard(), describe(taker));
  return gauges_.empty() ? move
                         : fmt::format("{}; the median is {} ms, and the mark {}", move,
                                       site_load_ / 1ms, mark_ / 1ms);
}

bool Headroom::is_resting(NodeId node, Duration at_most) const {
  const auto rest = node_rests_.find(node);
  return rest != node_rests_.end() &&
         now_ - rest->second.since < std::min(rest->second.length, at_most);
}

bool Headroom::has_memory(const Gauge& taker, const Gauge& giver, Amount use) const {
  return (taker.use.memory_bytes + taker.coming.memory_bytes + use.memory_bytes) /
             taker.size.memory_bytes <=
         std::max(settled_memory, giver.use.memory_bytes / giver.size.memory_bytes);
}

bool Headroom::may_relieve(NodeId taker, NodeId giver, Amount use) const {
  if (!gauges_.contains(taker) || !gauges_.contains(giver)) return false;
  const Gauge& to = gauges_.at(taker);
  const Gauge& from = gauges_.at(giver);
  if (to.host == from.host || hosts_.at(to.host).is_short || is_resting(taker, relief_rest_max)) {
    return false;
  }
  const Duration givers = from.waits.total() + overuse(from.use.cores, from.size);
  const Duration limit = std::clamp(givers / rescue_factor, mark_, mark_max);
  return load_with(to, 1, use.cores) <= std::min(limit, givers / gain_factor) &&
         has_memory(to, from, use);
}

bool Headroom::may_settle(NodeId taker, NodeId giver, Amount use) const {
  if (is_resting(taker, rest_max)) return false;
  if (!gauges_.contains(taker) || !gauges_.contains(giver)) return true;
  const Gauge& to = gauges_.at(taker);
  const Gauge& from = gauges_.at(giver);
  const double share = (to.use.cores + to.coming.cores + use.cores) / to.size.cores;
  return !hosts_.at(to.host).is_short &&
         share <= std::clamp(from.use.cores / from.size.cores, settled_share, full_share) &&
         load_with(to, 1, 0) <= mark_ / 2;
}

bool Headroom::gains(NodeId taker, NodeId giver) const {
  if (!gauges_.contains(taker) || !gauges_.contains(giver)) return false;
  const Gauge& to = gauges_.at(taker);
  const Duration takers = times(refill_factor * growth_of(to, 0), to.usual_for_cpu);
  const Gauge& from = gauges_.at(giver);
  return from.usual_for_cpu > std::max({spare_wait, takers}) &&
         std::max(from.waits.total(), from.usual) <= std::max(refill_load_max, mark_ / 2);
}

bool Headroom::is_restless(const ShardView& shard) const {
  const auto rest = shard_rests_.find(shard.config().shard());
  return rest != shard_rests_.end() && now_ - rest->second.since < rest->second.length;
}

bool Headroom::has_tried(const ShardView& shard, NodeId taker) const {
  return std::ranges::any_of(moves_, [&](const Move& move) {
    return move.shard == shard.config().shard() && move.taker == taker;
  });
}

void Headroom::note_move(const ShardView& shard, NodeId taker, Amount use) {
  // An earlier try must not seem to be under way again.
  for (Move& move : moves_) {
    if (move.shard == shard.config().shard() && !move.has_landed) move.began -= move_time_max;
  }
  count(moves_.emplace_back(now_, now_, shard.config().shard(), *shard.owner, taker, use));
}

void Headroom::note_shed(const ShardView& shard, NodeId taker, Amount use) {
  const NodeId giver = *shard.owner;
  const bool is_first_try = std::ranges::none_of(moves_, [&](const Move& move) {
    return move.shard == shard.config().shard() && move.giver == giver;
  });
  note_move(shard, taker, use);
  const auto extend = [&](Rest& rest, Duration least) {
    rest.length = std::clamp(rest_factor * rest.length, least, rest_max);
  };
  Rest& nodes = node_rests_[giver];
  if (!is_resting(giver, rest_max)) extend(nodes, rest_min);
  nodes.since = now_;
  Rest& shards = shard_rests_[shard.config().shard()];
  if (is_first_try) extend(shards, shard_rest_min);
  shards.since = now_;
}

void Headroom::save(Notes& notes, Ages ages) const {
  for (const auto& [node, rest] : node_rests_) {
    Notes::Node& noted = (*notes.mutable_nodes())[node.value()];
    noted.set_shed_ms(ages.of(rest.since));
    noted.set_rests_for_ms(rest.length / 1ms);
  }
}

void Headroom::recall(const Notes& notes, Ages ages) {
  for (const auto& [node, noted] : notes.nodes()) {
    if (!noted.has_shed_ms()) continue;
    node_rests_[NodeId{node}] = {ages.instant(noted.shed_ms()), 1ms * noted.rests_for_ms()};
  }
}

}  // namespace perdure::coordinator
