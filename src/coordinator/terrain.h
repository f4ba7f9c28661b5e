#pragma once

#include <map>
#include <set>

#include "coordinator/placement.h"
#include "store/log/config.h"

namespace perdure::coordinator {

using store::Nodes;

/// The nodes that may hold replicas, and which of them may hold the same shard's.
class Terrain {
 public:
  Terrain(const std::vector<NodePlace>& nodes, const std::set<NodeId>& retired);

  [[nodiscard]] const std::vector<NodePlace>& places() const { return places_; }
  [[nodiscard]] bool may_hold(NodeId node) const { return spots_.contains(node); }
  [[nodiscard]] bool is_retired(NodeId node) const { return retired_.contains(node); }
  /// How many members a shard can have here.
  [[nodiscard]] std::size_t members_possible() const { return members_possible_; }
  [[nodiscard]] bool has_racks_for_spares() const { return has_racks_for_spares_; }
  /// "rack", or "machine" where there are too few racks.
  [[nodiscard]] std::string_view domain_name() const { return by_rack_ ? "rack" : "machine"; }

  /// These two number those racks or machines, and the hosts. They need nodes that may hold
  /// replicas.
  [[nodiscard]] std::size_t domain_of(NodeId node) const;
  [[nodiscard]] std::size_t host_of(NodeId node) const { return spots_.at(node).host; }
  /// How many nodes the site is built to do without: a rack's or a machine's worth, or none.
  [[nodiscard]] std::size_t nodes_to_spare() const { return nodes_to_spare_; }

  /// Whether `node` may hold a replica beside `others`.
  [[nodiscard]] bool fits(NodeId node, const Nodes& others) const;
  /// Every node that does, running or not.
  [[nodiscard]] Nodes candidates(const Nodes& others) const;
  [[nodiscard]] std::size_t count_in_rack_of(NodeId node, const Nodes& others) const;

 private:
  struct Spot {
    std::size_t rack;
    std::size_t machine;
    std::size_t host;
  };

  [[nodiscard]] std::size_t count_sharing(NodeId node, const Nodes& others,
                                          std::size_t Spot::* place) const;

  std::vector<NodePlace> places_;
  std::set<NodeId> retired_;
  std::map<NodeId, Spot> spots_;
  bool by_rack_;
  bool has_racks_for_spares_;
  std::size_t members_possible_;
  std::size_t nodes_to_spare_;
};

[[nodiscard]] Nodes members_of(const store::ShardConfig& config);
[[nodiscard]] Nodes without(Nodes nodes, NodeId node);

}  // namespace perdure::coordinator
