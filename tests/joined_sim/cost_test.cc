// What whole calls cost on five nodes. The counts are exact, since the simulation repeats.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <bit>

#include "store/open.h"
#include "tests/joined_sim/site.h"

namespace perdure::joined_sim {
namespace {

/// The whole site's, in `period`.
struct Costs {
  /// Half are transfers, and half are reads.
  std::uint64_t calls = 0;
  /// Of the stores' files, and what is written to those.
  std::uint64_t store_syncs = 0;
  std::uint64_t store_bytes = 0;
  /// Of all else in the nodes' folders, which is nearly all for volumes' copies.
  std::uint64_t copy_syncs = 0;
  /// Between machines, and then within each: sim::Fabric::Traffic.
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
  std::uint64_t local_packets = 0;
  /// Of the nodes' loops, and of their servers'.
  std::uint64_t node_wake_ups = 0;
  std::uint64_t server_wake_ups = 0;
  /// That either of those gives to another thread.
  std::uint64_t jobs = 0;
};

// The budget. A test that fails prints its new row. Put that here if the change is a gain, or if
// its commit says why it is worth the loss.
// clang-format off
//                           store      store copy                      local    node  server
//                    calls  syncs      bytes sync  packets     bytes packets   wakes   wakes   jobs
constexpr Costs idle {    0,    63,     32256,   9,     917,    56965,     25,   1521,    125,   226};
constexpr Costs light{ 2152,  6869,  17778176,  56,   14598,  3862942,   2194,  35750,   6672,  7258};
constexpr Costs heavy{20668, 16380, 147112960,  99,   79610, 34055597,  24038, 177190,  46343, 16562};
// clang-format on

using Row = std::array<std::uint64_t, sizeof(Costs) / sizeof(std::uint64_t)>;

constexpr std::size_t node_count = 5;
/// It holds a checkpoint of each process, and two flushes of each copy.
constexpr Duration period = 6s;
constexpr Duration settling_time = 3s;

/// Placed and configured as a real site is. Latencies are fixed, so that a change which only draws
/// more random numbers moves the counts little.
Shape shape_for(std::size_t processes, std::optional<Duration> pause) {
  Shape shape{.nodes = node_count,
              .shards = node_count * coordinator::shards_per_node,
              .network_latency = {150us, 150us},
              .job_latency = {110us, 110us},
              .log_file_bytes = store::Options().log_file_bytes};
  for (std::size_t i = 0; i < node_count; ++i) shape.servers.push_back(fmt::format("ledger-{}", i));
  // Neighbours have other owners, so each node calls every server.
  for (std::size_t i = 0; i < processes; ++i) {
    shape.routines.emplace_back(
        call_sim::Routine{shape.servers[(i + i / node_count) % node_count], pause});
  }
  return shape;
}

Row count_so_far(Site& site) {
  const sim::Fabric& fabric = site.world.fabric;
  Costs costs{.calls = site.record.answers,
              .packets = fabric.between_hosts().packets,
              .bytes = fabric.between_hosts().bytes,
              .local_packets = fabric.within_hosts().packets};
  for (Host& host : site.hosts) {
    costs.store_syncs += host.machine.disk().syncs();
    costs.store_bytes += host.machine.disk().bytes_written();
    costs.copy_syncs += host.folder.syncs();
    costs.node_wake_ups += host.machine.loop().wake_ups();
    costs.server_wake_ups += host.servers().loop().wake_ups();
    costs.jobs += host.machine.loop().jobs() + host.servers().loop().jobs();
  }
  return std::bit_cast<Row>(costs);
}

void expect_costs(Shape shape, const Costs& budget) {
  Site site(1, std::move(shape));
  ASSERT_TRUE(site.found());
  site.run_for(settling_time);
  const Row before = count_so_far(site);
  site.run_for(period);
  Row costs = count_so_far(site);
  std::ranges::transform(costs, before, costs.begin(), std::minus());

  EXPECT_EQ(site.record.violations, std::vector<std::string>());
  EXPECT_EQ(costs, std::bit_cast<Row>(budget))
      << fmt::format("The row is now {{{}}}", fmt::join(costs, ", "));
}

TEST(Costs, OfAnIdleSiteAreExactlyTheBudget) { expect_costs(shape_for(10, std::nullopt), idle); }

TEST(Costs, OfALightLoadAreExactlyTheBudget) { expect_costs(shape_for(10, 27ms), light); }

TEST(Costs, OfAHeavyLoadAreExactlyTheBudget) { expect_costs(shape_for(100, 27ms), heavy); }

}  // namespace
}  // namespace perdure::joined_sim
