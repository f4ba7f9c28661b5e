// What a restart of the whole site sends to names and to servers, and whether it ends.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "tests/site_sim/model/site.h"

namespace perdure::site_sim {
namespace {

using Json = nlohmann::ordered_json;

/// Its processes offer next to no calls, so all that is sent is the restart's doing.
lab::Plan idle_site(int machines, int processes, int servers_of_a_kind) {
  return {
      .seed = 1,
      .scale = {5, machines, processes, {servers_of_a_kind, servers_of_a_kind, servers_of_a_kind}},
      .calls = {.per_process_per_s = 1e-6}};
}

std::vector<Json> simulate(const lab::Plan& plan, bool loses_a_rack = false) {
  spdlog::set_level(spdlog::level::off);
  std::vector<Json> results;
  restart_and_lose_a_rack(plan, {.times_code = false}, [&](const Json& figures) {
    results.push_back(figures);
    return loses_a_rack;
  });
  return results;
}

Json arrivals(const lab::Plan& plan) { return simulate(plan).at(0)["arrivals"]; }

TEST(SiteRestart, SendsNoMoreForEightTimesTheHandles) {
  lab::Plan plan = idle_site(10, 200, 10);
  const Json few = arrivals(plan);
  plan.scale.processes *= 2;
  plan.process.handles = {40, 21, 16};
  const Json many = arrivals(plan);

  EXPECT_GT(many["server"]["probes"], 6 * few["server"]["probes"].get<int>());
  for (const Json& run : {few, many}) {
    EXPECT_EQ(run["server"]["connections"], 10);
    EXPECT_LE(run["server"]["without_calls"], 10 * run["server"]["servers"].get<int>());
    // Each server opens a stream, announces itself, vouches for its past, and says that its start
    // is logged. A node sends nothing.
    EXPECT_LE(run["names"]["connections"], 10 + 10 + 2);
    EXPECT_LE(run["names"]["messages"], 4 * 30);
  }
}

TEST(SiteRestart, SendsMoreForMoreNodesAndServers) {
  const Json larger = arrivals(idle_site(20, 400, 20));

  EXPECT_EQ(larger["server"]["connections"], 20);
  EXPECT_GT(larger["names"]["connections"], 10 + 10 + 2);
  EXPECT_GT(larger["names"]["messages"], 4 * 30);
}

TEST(SiteRestart, MovesNoProcessAndALostRackMovesOnlyItsOwn) {
  lab::Plan plan = idle_site(10, 400, 10);
  plan.calls = {};

  const std::vector<Json> results = simulate(plan, true);

  ASSERT_EQ(results.size(), 2);
  EXPECT_TRUE(results[0]["resume"].contains("settled_s"));
  EXPECT_EQ(results[0]["failovers"], 0);
  EXPECT_TRUE(results[1]["resume"].contains("settled_s"));
  EXPECT_EQ(results[1]["failovers"], 80);
}

}  // namespace
}  // namespace perdure::site_sim
