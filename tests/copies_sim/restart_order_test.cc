#include <gmock/gmock.h>

#include "tests/copies_sim/faults.h"
#include "tests/copies_sim/site.h"

namespace perdure::copies_sim {
namespace {

void restart_to_take_orders(Site& site) {
  site.stop_ledger();
  site.start_ledger(true);
  ASSERT_TRUE(site.await_exposed(5));
}

/// The original stays in touch with the name service, whose questions to the nodes are slow.
void start_copy_beside_original(Site& site) {
  site.start_twin(true);
  site.world.fabric.heal();
  for (const sim::Machine& names : site.names) {
    for (const sim::Machine& node : site.nodes) {
      site.world.fabric.delay(names.host(), node.host(), 200ms);
    }
  }
}

// A write that was on its way reaches the original after the copy is made. No node takes its reply,
// so the copy passes. Then the original tells the name service of that write.
TEST(RestartOrders, TheOriginalServesAgainAfterItsCopyIsRefusedAtTheLastStep) {
  int stranded = 0;
  for (Duration phase = 0ms; phase < 500ms; phase += 100ms) {
    Site site(1);
    restart_to_take_orders(site);
    site.load.shards = 0;
    site.world.clock.run_for(1s + phase);
    const auto slow_calls = [&] {
      site.world.fabric.delay(site.nodes[0].host(), site.ledger.host(), 300ms);
      site.world.fabric.delay(site.ledger.host(), site.nodes[0].host(), 300ms);
    };
    slow_calls();
    site.load.shards = 1;
    site.world.clock.run_for(880ms);
    start_copy_beside_original(site);
    slow_calls();
    site.world.clock.run_for(2s);
    if (!site.twin_fate.failure) continue;

    site.mend();

    EXPECT_TRUE(site.await_exposed(5));
    stranded += site.fate.restarts > 0 ? 1 : 0;
    EXPECT_TRUE(std::ranges::includes(site.read_accounts(), site.load.exposed));
  }
  EXPECT_GT(stranded, 0);
}

TEST(RestartOrders, SoItDoesIfTheCopyAndTheNameServiceDieBeforeTheAdmission) {
  Site site(1);
  restart_to_take_orders(site);
  site.load.shards = 0;
  site.world.clock.run_for(2s);
  start_copy_beside_original(site);
  site.world.clock.run_for(350ms);
  ASSERT_FALSE(site.twin_fate.is_admitted);
  site.twin.cut_power();
  for (sim::Machine& names : site.names) names.cut_power();

  site.mend();
  site.load.shards = shard_count;

  EXPECT_TRUE(site.await_exposed(5));
  EXPECT_GT(site.fate.restarts, 0);
}

TEST(RestartOrders, AmidFaultsTheFolderThatServesInTheEndHasEveryExposedWrite) {
  const char* seeds = std::getenv("PERDURE_SIM_COPIES");
  for (std::uint64_t seed = 1; seed <= (seeds != nullptr ? std::stoul(seeds) : 10); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site site(seed);
    restart_to_take_orders(site);
    site.load.shards = 0;
    site.world.clock.run_for(1s);
    start_copy_beside_original(site);
    // One replica may admit the copy while the original and the nodes follow the other.
    site.world.fabric.cut(site.twin.host(), site.names[1].host());
    site.world.clock.run_for(site.world.chance.between(200ms, 600ms));
    site.world.fabric.isolate(site.names[0].host());
    site.load.shards = shard_count;
    strike_some(site, 10s);

    site.mend();
    site.world.clock.run_for(1s);

    ASSERT_TRUE(site.await_exposed(5));
    const std::set<std::string> exposed = site.load.exposed;
    EXPECT_TRUE(std::ranges::includes(site.read_accounts(), exposed) ||
                std::ranges::includes(site.read_twin_accounts(), exposed));
  }
}

}  // namespace
}  // namespace perdure::copies_sim
