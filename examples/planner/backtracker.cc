#include "backtracker.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace planner {
namespace {

/// Beyond these a copy of the state for each choice takes too much memory.
constexpr int nodes_max = 1000;
constexpr std::size_t arcs_max = 20'000;
constexpr int first_dead_ends = 30;

}  // namespace

Backtracker::Backtracker(const Instance& instance, double forbidden, std::uint64_t seed)
    : instance_(instance), random_(seed), troubles_(instance.size(), 1) {
  const int size = instance.size();
  has_hope_ = size <= nodes_max && std::isfinite(forbidden);
  for (Node from = 0; from < size && has_hope_; ++from) {
    start_.chains.push_back({.first = from, .last = from, .load = instance.demands[from]});
    for (Node to = 0; to < size; ++to) {
      if (to != from && instance.distance(from, to) < forbidden) start_.open.push_back({from, to});
    }
    has_hope_ = start_.open.size() <= arcs_max;
  }
  start_.next = start_.previous = std::vector(size, none);
  start_.spare = instance.capacity * std::min(instance.vehicles, size) -
                 std::reduce(instance.demands.begin(), instance.demands.end());
}

std::optional<Plan> Backtracker::attempt() {
  dead_ends_left_ = first_dead_ends + attempts_++;
  std::optional<Plan> plan = explore(start_);
  has_hope_ = !plan && dead_ends_left_ <= 0;
  return plan;
}

Backtracker::Chain Backtracker::joined(const State& state, Arc arc) const {
  Chain chain = state.chains[arc.from == instance_.depot ? arc.to : arc.from];
  chain.length += instance_.distance(arc.from, arc.to);
  if (arc.from == instance_.depot || arc.to == instance_.depot) return chain;
  const Chain& rest = state.chains[arc.to];
  return {chain.first, rest.last, chain.stops + rest.stops, chain.load + rest.load,
          chain.length + rest.length};
}

double Backtracker::waste_of(const State& state, Arc arc, const Chain& chain) const {
  const Node depot = instance_.depot;
  const bool is_route = (arc.from == depot || state.previous[chain.first] == depot) &&
                        (arc.to == depot || state.next[chain.last] == depot);
  return is_route ? instance_.capacity - chain.load : 0;
}

bool Backtracker::allows(const State& state, Arc arc) const {
  const Node depot = instance_.depot;
  if (arc.from == depot ? state.departures == instance_.vehicles : state.next[arc.from] != none) {
    return false;
  }
  if (arc.to == depot ? state.returns == instance_.vehicles : state.previous[arc.to] != none) {
    return false;
  }
  if (arc.from != depot && state.chains[arc.from].first == arc.to) return false;
  const Chain chain = joined(state, arc);
  return instance_.can_carry(chain.load) && instance_.can_drive(chain.length, chain.stops) &&
         waste_of(state, arc, chain) <= state.spare + Instance::slack * instance_.size();
}

void Backtracker::take(State& state, Arc arc) const {
  const Chain chain = joined(state, arc);
  state.spare -= waste_of(state, arc, chain);
  state.chains[chain.first] = state.chains[chain.last] = chain;
  state.next[arc.from] = arc.to;
  state.previous[arc.to] = arc.from;
  state.departures += arc.from == instance_.depot ? 1 : 0;
  state.returns += arc.to == instance_.depot ? 1 : 0;
}

bool Backtracker::deduce(State& state) {
  const Node depot = instance_.depot;
  for (bool has_taken = true; std::exchange(has_taken, false);) {
    work_ += std::ssize(state.open) + instance_.size();
    std::erase_if(state.open, [&](Arc arc) { return !allows(state, arc); });
    ways_out_.assign(instance_.size(), 0);
    ways_in_.assign(instance_.size(), 0);
    for (const auto [from, to] : state.open) {
      ++ways_out_[from];
      ++ways_in_[to];
    }
    for (Node stop = 0; stop < instance_.size(); ++stop) {
      const bool is_cut_off = (state.next[stop] == none && ways_out_[stop] == 0) ||
                              (state.previous[stop] == none && ways_in_[stop] == 0);
      if (stop == depot || !is_cut_off) continue;
      ++troubles_[stop];
      return false;
    }
    for (const Arc arc : state.open) {
      const bool is_needed = (arc.from != depot && ways_out_[arc.from] == 1) ||
                             (arc.to != depot && ways_in_[arc.to] == 1);
      if (!is_needed || !allows(state, arc)) continue;
      take(state, arc);
      has_taken = true;
    }
  }
  return true;
}

std::size_t Backtracker::choose(const State& state) {
  const auto freedom = [&](Node stop, const std::vector<int>& ways) {
    return stop == instance_.depot ? INFINITY : ways[stop] / troubles_[stop];
  };
  std::size_t chosen = 0;
  double least = INFINITY;
  for (std::size_t index = 0; index < state.open.size(); ++index) {
    const auto [from, to] = state.open[index];
    const double rank = std::min(freedom(from, ways_out_), freedom(to, ways_in_)) *
                        std::uniform_real_distribution(1.0, 1.1)(random_);
    if (rank >= least) continue;
    least = rank;
    chosen = index;
  }
  return chosen;
}

std::optional<Plan> Backtracker::explore(State state) {
  while (dead_ends_left_ > 0 && deduce(state)) {
    if (state.open.empty()) return plan_of(state);
    std::swap(state.open[choose(state)], state.open.back());
    const Arc arc = state.open.back();
    state.open.pop_back();
    State with = state;
    take(with, arc);
    if (std::optional<Plan> plan = explore(std::move(with))) return plan;
  }
  --dead_ends_left_;
  return std::nullopt;
}

Plan Backtracker::plan_of(const State& state) const {
  const Node depot = instance_.depot;
  Plan plan;
  for (Node first = 0; first < instance_.size(); ++first) {
    if (first == depot || state.previous[first] != depot) continue;
    Route& route = plan.routes.emplace_back();
    for (Node stop = first; stop != depot; stop = state.next[stop]) route.stops.push_back(stop);
    route.measure(instance_);
  }
  return plan;
}

}  // namespace planner
