#include "coordinator/terrain.h"

#include <algorithm>

namespace perdure::coordinator {

Terrain::Terrain(const std::vector<NodePlace>& nodes, const std::set<NodeId>& retired)
    : retired_(retired) {
  std::map<std::string, std::size_t> racks;
  std::map<std::string, std::size_t> machines;
  std::map<std::string, std::size_t> hosts;
  for (const NodePlace& node : nodes) {
    if (retired.contains(node.id)) continue;
    places_.push_back(node);
    spots_[node.id] = {.rack = racks.emplace(node.rack, racks.size()).first->second,
                       .machine = machines.emplace(node.machine, machines.size()).first->second,
                       .host = hosts.emplace(node.host, hosts.size()).first->second};
  }
  by_rack_ = racks.size() >= racks_to_outlive_one;
  has_racks_for_spares_ = racks.size() >= racks_to_outlive_two;
  const std::size_t domains = by_rack_ ? racks.size() : machines.size();
  members_possible_ = std::min(store::members_max, domains);
  nodes_to_spare_ = domains >= racks_to_outlive_one ? places_.size() / domains : 0;
}

std::size_t Terrain::domain_of(NodeId node) const {
  return by_rack_ ? spots_.at(node).rack : spots_.at(node).machine;
}

std::size_t Terrain::count_sharing(NodeId node, const Nodes& others,
                                   std::size_t Spot::* place) const {
  return std::ranges::count_if(others, [&](NodeId other) {
    return may_hold(other) && spots_.at(other).*place == spots_.at(node).*place;
  });
}

bool Terrain::fits(NodeId node, const Nodes& others) const {
  return may_hold(node) &&
         count_sharing(node, others, by_rack_ ? &Spot::rack : &Spot::machine) == 0;
}

Nodes Terrain::candidates(const Nodes& others) const {
  Nodes nodes;
  for (const auto& [node, spot] : spots_) {
    if (fits(node, others)) nodes.push_back(node);
  }
  return nodes;
}

std::size_t Terrain::count_in_rack_of(NodeId node, const Nodes& others) const {
  return count_sharing(node, others, &Spot::rack);
}

Nodes members_of(const store::ShardConfig& config) {
  return Nodes(config.members().begin(), config.members().end());
}

Nodes without(Nodes nodes, NodeId node) {
  std::erase(nodes, node);
  return nodes;
}

}  // namespace perdure::coordinator
