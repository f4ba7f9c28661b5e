#include "tests/store/coordinated_site.h"

namespace perdure::store::testing {
namespace {

struct CoordinatorProgram {
  CoordinatorProgram(sim::Machine& machine, perdure::testing::ControlData& data,
                     const coordinator::Coordinator::Options& options)
      : control(machine.loop(), data),
        coordinator(machine.loop(), machine.network(), control, options) {}

  perdure::testing::MemoryStore control;
  coordinator::Coordinator coordinator;
};

}  // namespace

CoordinatedSite::CoordinatedSite(std::uint64_t seed, const Shape& shape, std::size_t racks,
                                 coordinator::Patience patience, Duration survey_every)
    : SimulatedSite(seed, shape),
      options_{.roll = {.addresses = options_of(0).nodes},
               .shard_count = shape.shards,
               .founds_volume_shards = false,
               .patience = patience,
               .survey_every = survey_every} {
  hosts_.emplace_back(world, "coordinator-0");
  hosts_.emplace_back(world, "coordinator-1");
  set_racks(racks);
}

void CoordinatedSite::set_racks(std::size_t racks) {
  options_.roll.places.clear();
  for (std::size_t node = 0; node < shape().nodes; ++node) {
    options_.roll.places.push_back(
        {NodeId{node}, machine(node).host(), std::to_string(node % racks), machine(node).host()});
  }
  for (sim::Machine& host : hosts_) host.kill();
  start_stopped_coordinators();
}

void CoordinatedSite::start_stopped_coordinators() {
  for (sim::Machine& host : hosts_) {
    if (!host.running()) host.start<CoordinatorProgram>(control, options_);
  }
}

coordinator::ShardPlan CoordinatedSite::plan() {
  coordinator::ShardPlan plan;
  if (control.items.contains("shards")) plan.ParseFromString(control.items["shards"].value);
  return plan;
}

std::set<NodeId> CoordinatedSite::retired() { return coordinator::StoredPlan{plan()}.retired(); }

coordinator::Terrain CoordinatedSite::terrain() { return {options_.roll.places, retired()}; }

void CoordinatedSite::set_retired(const std::set<NodeId>& nodes) {
  coordinator::StoredPlan stored{plan()};
  stored.set_retired(nodes);
  save(stored);
}

void CoordinatedSite::set_drained(const std::set<NodeId>& nodes) {
  coordinator::StoredPlan stored{plan()};
  stored.set_drained(nodes);
  save(stored);
}

store::Quarantine CoordinatedSite::quarantined() {
  return coordinator::StoredPlan{plan()}.quarantined();
}

void CoordinatedSite::end_quarantine() {
  coordinator::StoredPlan stored{plan()};
  stored.set_quarantined({});
  save(stored);
}

void CoordinatedSite::save(const coordinator::StoredPlan& stored) {
  if (!control.items.contains("shards")) return;
  control::Item& item = control.items["shards"];
  item.value = stored.plan.SerializeAsString();
  item.revision = item.revision.next();
}

bool CoordinatedSite::is_in_order() {
  if (!is_settled()) return false;
  const coordinator::Terrain ground = terrain();
  return std::ranges::all_of(survey().shards, [&](const coordinator::ShardView& shard) {
    const Nodes members = coordinator::members_of(shard.config());
    return !shard.status.changing() && shard.owner == members.front() &&
           members.size() >= ground.members_possible() && shard.status.unready_spares().empty() &&
           shard.config().spares_size() == (ground.has_racks_for_spares() ? 2 : 0) &&
           std::ranges::all_of(members, [&](NodeId node) { return ground.may_hold(node); });
  });
}

}  // namespace perdure::store::testing
