#include "tests/copies_sim/faults.h"

namespace perdure::copies_sim {
namespace {

void strike(Site& site) {
  sim::Chance& chance = site.world.chance;
  sim::Machine& node = site.nodes[chance.below(node_count)];
  sim::Machine& names = site.names[chance.below(site.names.size())];
  switch (chance.below(10)) {
    case 0:
      return node.cut_power();
    case 1:
      if (node.running()) node.loop().pause(chance.between(1ms, 2s));
      return;
    case 2:
      return site.world.fabric.isolate(node.host());
    case 3:
      return site.world.fabric.cut(node.host(), site.nodes[chance.below(node_count)].host());
    case 4:
      return site.world.fabric.delay(site.ledger.host(), node.host(), chance.between(1ms, 500ms));
    case 5:
      for (const sim::Machine& each : site.names) site.world.fabric.cut(node.host(), each.host());
      return;
    case 6:
      return names.cut_power();
    case 7:
      return site.world.fabric.cut(node.host(), site.ledger.host());
    case 8:
      return site.world.fabric.delay(node.host(), site.twin.host(), chance.between(1ms, 500ms));
    default:
      for (sim::Machine& each : site.nodes) {
        if (chance.percent(70)) each.cut_power();
      }
  }
}

}  // namespace

void strike_some(Site& site, Duration span) {
  sim::Chance& chance = site.world.chance;
  for (std::uint64_t left = chance.below(3); left > 0; --left) strike(site);
  site.world.clock.run_for(chance.between({}, span));
}

}  // namespace perdure::copies_sim
