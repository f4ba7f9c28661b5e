#include "savings.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace planner {
namespace {

constexpr std::size_t arcs_per_node_max = 100;

using Arc = std::tuple<double, Node, Node>;

/// The greatest saving first.
std::vector<Arc> arcs_by_saving(const Instance& instance, double forbidden) {
  const Node depot = instance.depot;
  std::vector<Arc> arcs;
  for (Node from = 0; from < instance.size(); ++from) {
    std::vector<Arc> own;
    for (Node to = 0; to < instance.size() && from != depot; ++to) {
      const double length = instance.distance(from, to);
      const double saving = instance.distance(from, depot) + instance.distance(depot, to) - length;
      if (to != from && to != depot && length < forbidden && saving > 0) {
        own.emplace_back(saving, from, to);
      }
    }
    std::ranges::sort(own, std::greater{});
    arcs.insert(arcs.end(), own.begin(), own.begin() + std::min(own.size(), arcs_per_node_max));
  }
  std::ranges::sort(arcs, std::greater{});
  return arcs;
}

}  // namespace

Plan join_by_savings(const Instance& instance, double forbidden) {
  Plan plan;
  std::vector<Node> route_of(instance.size());
  std::iota(route_of.begin(), route_of.end(), 0);
  for (const Node node : route_of) plan.routes.push_back({{node}, instance.demands[node]});
  plan.routes[instance.depot] = {};

  for (const auto& [saving, from, to] : arcs_by_saving(instance, forbidden)) {
    Route& first = plan.routes[route_of[from]];
    Route& second = plan.routes[route_of[to]];
    if (&first == &second || first.stops.back() != from || second.stops.front() != to ||
        !instance.can_carry(first.load + second.load)) {
      continue;
    }
    for (const Node stop : second.stops) route_of[stop] = route_of[from];
    first.stops.insert(first.stops.end(), second.stops.begin(), second.stops.end());
    first.load += second.load;
    second = {};
  }
  std::erase_if(plan.routes, [](const Route& route) { return route.stops.empty(); });
  for (Route& route : plan.routes) route.measure(instance);
  return plan;
}

}  // namespace planner
