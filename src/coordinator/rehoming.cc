#include "coordinator/rehoming.h"

#include <algorithm>

namespace perdure::coordinator {
namespace {

/// A shard changes its home only if the new one's pressure stays this far below what the old had.
constexpr double relief_min = 0.1;
/// A member already has the data, so an outsider must do better by this much.
constexpr double outsider_handicap = 0.05;
/// Only this many outsiders are thought of, so that a round takes time in proportion to the shards.
constexpr std::ptrdiff_t outsiders_max = 8;

}  // namespace

std::vector<Rehoming::Move> Rehoming::choose(const std::vector<Candidate>& candidates,
                                             std::size_t count_max) && {
  std::map<NodeId, std::vector<const Candidate*>> by_home;
  for (const Candidate& one : candidates) by_home[one.members.front()].push_back(&one);
  Nodes givers(nodes_.begin(), nodes_.end());
  std::ranges::stable_sort(givers, {}, [&](NodeId node) { return -balance_.pressure(node); });

  std::vector<Move> moves;
  Nodes outsiders = emptiest();
  for (const NodeId giver : givers) {
    if (moves.size() == count_max) break;
    std::optional<Move> move = best_move(giver, by_home[giver], outsiders);
    if (!move) continue;
    balance_.move(move->shard, giver, move->members.front());
    ++replicas_[move->members.front()].arriving;
    moves.push_back(std::move(*move));
    outsiders = emptiest();
  }
  return moves;
}

/// Of those that are not building a replica: the emptiest of all, and the emptiest roomy ones.
Nodes Rehoming::emptiest() {
  std::vector<std::pair<double, NodeId>> ranked;
  for (const NodeId node : nodes_) {
    if (replicas_[node].arriving == 0) {
      ranked.emplace_back(balance_.pressure_with_another(node), node);
    }
  }
  std::ranges::sort(ranked);
  Nodes chosen;
  for (const auto& [pressure, node] : ranked) {
    if (std::ssize(chosen) < outsiders_max * (roomy_.contains(node) ? 2 : 1)) {
      chosen.push_back(node);
    }
  }
  return chosen;
}

std::optional<Rehoming::Move> Rehoming::best_move(NodeId giver,
                                                  const std::vector<const Candidate*>& candidates,
                                                  const Nodes& outsiders) {
  const double limit = balance_.pressure(giver) - relief_min;
  std::optional<Move> best;
  double least_cost = 0;
  const auto consider = [&](const Candidate& candidate, NodeId taker, double handicap) {
    if (!may_take(candidate, taker)) return;
    const double pressure = balance_.pressure_with(taker, candidate.shard);
    if (pressure > limit) return;
    const double cost =
        handicap + pressure + std::max(pressure, balance_.pressure_without(giver, candidate.shard));
    if ((best && cost >= least_cost) || !consents_(candidate.shard, taker)) return;
    if (auto members = with_home(candidate.members, taker, terrain_, replicas_)) {
      best = {candidate.shard, std::move(*members)};
      least_cost = cost;
    }
  };
  for (const Candidate* candidate : candidates) {
    for (const NodeId member : candidate->members) consider(*candidate, member, 0);
    for (const NodeId outsider : outsiders) consider(*candidate, outsider, outsider_handicap);
  }
  return best;
}

bool Rehoming::may_take(const Candidate& candidate, NodeId node) const {
  return (candidate.rightful_home.value_or(node) == node || roomy_.contains(node)) &&
         nodes_.contains(node);
}

NodeId home_of(const ShardView& shard) {
  const store::ShardConfig& config = shard.config();
  return NodeId{config.next().empty() ? config.members(0) : config.next(0)};
}

Nodes replacing(Nodes nodes, NodeId leaver, NodeId newcomer) {
  std::ranges::replace(nodes, leaver, newcomer);
  return nodes;
}

Nodes led_by(Nodes members, NodeId home) {
  const auto found = std::ranges::find(members, home);
  if (found != members.end()) std::iter_swap(members.begin(), found);
  return members;
}

Nodes replacing_member(const ShardView& shard, NodeId leaver, NodeId newcomer) {
  const Nodes next = replacing(members_of(shard.config()), leaver, newcomer);
  return next.front() == newcomer ? led_by(next, *shard.owner) : next;
}

std::optional<Nodes> with_home(Nodes members, NodeId home, const Terrain& terrain,
                               std::map<NodeId, Replicas>& replicas) {
  if (std::ranges::count(members, home) == 0) {
    Nodes leavers = members;
    std::erase_if(leavers, [&](NodeId one) { return !terrain.fits(home, without(members, one)); });
    if (leavers.empty()) return std::nullopt;
    const auto fullness = [&](NodeId node) { return replicas[node].count; };
    std::ranges::replace(members, std::ranges::max(leavers, {}, fullness), home);
  }
  std::iter_swap(members.begin(), std::ranges::find(members, home));
  return members;
}

}  // namespace perdure::coordinator
