#pragma once

#include "coordinator/coordinator.h"
#include "tests/control/memory_store.h"
#include "tests/store/simulated_site.h"

namespace perdure::store::testing {

/// A simulated site with two production coordinators and a control store. Node N is in rack
/// N modulo `racks`.
class CoordinatedSite : public SimulatedSite {
 public:
  CoordinatedSite(std::uint64_t seed, const Shape& shape, std::size_t racks,
                  coordinator::Patience patience = {}, Duration survey_every = 1s);

  [[nodiscard]] sim::Machine& coordinator_host(std::size_t number) { return hosts_.at(number); }
  void start_stopped_coordinators();
  /// As if site.toml had been edited, and the coordinators restarted.
  void set_racks(std::size_t racks);

  /// As the control store has it now.
  [[nodiscard]] coordinator::Terrain terrain();
  [[nodiscard]] std::set<NodeId> retired();
  /// Does nothing while the control store has no plan.
  void set_retired(const std::set<NodeId>& nodes);
  void set_drained(const std::set<NodeId>& nodes);
  [[nodiscard]] Quarantine quarantined();
  /// As `perdure undrain` does.
  void end_quarantine();
  /// Whether it is settled, and each shard is at home with all the members that it can have.
  [[nodiscard]] bool is_in_order();

  perdure::testing::ControlData control;

 private:
  [[nodiscard]] coordinator::ShardPlan plan();
  void save(const coordinator::StoredPlan& stored);

  coordinator::Coordinator::Options options_;
  std::deque<sim::Machine> hosts_;
};

}  // namespace perdure::store::testing
