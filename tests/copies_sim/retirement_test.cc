#include <gmock/gmock.h>

#include "tests/copies_sim/faults.h"
#include "tests/copies_sim/site.h"

namespace perdure::copies_sim {
namespace {

/// Then only the command itself can tell the nodes, or stop the ledger.
void stop_names(Site& site) {
  site.world.clock.run_for(100ms);
  for (sim::Machine& names : site.names) names.cut_power();
}

bool await_report(Site& site, Duration patience) {
  return site.world.clock.run_until([&] { return site.disk_at_retirement.has_value(); }, patience);
}

void mend_nodes(Site& site) {
  site.world.fabric.heal();
  for (std::size_t node = 0; node < node_count; ++node) {
    if (!site.nodes[node].running()) site.start_node(node);
  }
}

void expect_no_later_write_is_exposed(Site& site) {
  mend_nodes(site);
  site.world.clock.run_for(5s);
  site.stop_ledger();
  site.ledger.disk().restore(*site.disk_at_retirement);
  EXPECT_TRUE(std::ranges::includes(site.read_accounts(), site.load.exposed));
}

TEST(Retirement, IsNotReportedWhileTheNodesAreCutOffWithTheServer) {
  Site site(1);
  stop_names(site);
  site.world.fabric.isolate(site.console.host());

  site.start_retirement();

  EXPECT_FALSE(await_report(site, 5s));
  EXPECT_TRUE(site.await_exposed(5));
}

TEST(Retirement, ARepeatFencesWhatAnInterruptedOneOnlySaved) {
  Site site(1);
  stop_names(site);
  site.world.fabric.isolate(site.console.host());
  site.start_retirement();
  ASSERT_FALSE(await_report(site, 1s));

  site.console.kill();
  site.world.fabric.heal();
  site.start_retirement();

  ASSERT_TRUE(await_report(site, 30s));
  expect_no_later_write_is_exposed(site);
}

TEST(Retirement, AmidFaultsNoWriteIsExposedThatFollowsTheReport) {
  const char* seeds = std::getenv("PERDURE_SIM_COPIES");
  int reported_amid_faults = 0;
  for (std::uint64_t seed = 1; seed <= (seeds != nullptr ? std::stoul(seeds) : 20); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site site(seed);
    sim::Chance& chance = site.world.chance;
    stop_names(site);
    site.world.fabric.cut(site.console.host(), site.nodes[chance.below(node_count)].host());
    strike_some(site, 500ms);
    site.start_retirement();
    strike_some(site, 10ms);
    if (await_report(site, 2s)) {
      ++reported_amid_faults;
    } else {
      mend_nodes(site);
      site.start_retirement();
      ASSERT_TRUE(await_report(site, 30s));
    }
    expect_no_later_write_is_exposed(site);
  }
  EXPECT_GT(reported_amid_faults, 0);
}

}  // namespace
}  // namespace perdure::copies_sim
