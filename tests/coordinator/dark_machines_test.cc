// The share of programs that go on when some machines do not boot after a power cut. It is worked
// out from the real placement: a program goes on if its own shard has a quorum, and so has the
// volume shard of each server that it calls.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "coordinator/placement.h"
#include "store/log/config.h"

namespace perdure::coordinator {
namespace {

constexpr std::size_t machines = 300;
constexpr std::size_t racks = 10;
constexpr std::size_t shard_count = machines * shards_per_node;
constexpr std::size_t volume_shards = store::volume_shard_count(shard_count);
/// Each is drawn from all the servers, which are spread evenly over machines and volume shards.
constexpr int servers_per_program = 20;
constexpr int restarts = 2000;

/// For each of many restarts, in rising order. A pinned server also needs its own machine.
std::vector<double> shares_that_go_on(std::size_t dark_count, bool are_pinned) {
  std::vector<NodePlace> nodes(machines);
  for (std::size_t i = 0; i < machines; ++i) {
    nodes[i] = {NodeId(i), fmt::format("machine-{}", i), fmt::format("rack-{}", i % racks)};
  }
  const auto shards = place_shards(nodes, shard_count, volume_shards);
  std::vector<bool> is_dark(machines);
  std::fill_n(is_dark.begin(), dark_count, true);
  std::mt19937 random(dark_count);

  std::vector<double> shares;
  for (int restart = 0; restart < restarts; ++restart) {
    std::shuffle(is_dark.begin(), is_dark.end(), random);
    double running = 0;
    double serving = 0;
    for (const store::ShardConfig& shard : shards) {
      const auto up = std::ranges::count_if(shard.members(), [&](auto n) { return !is_dark[n]; });
      if (std::cmp_less(up, store::quorum_of(shard.members_size()))) continue;
      if (shard.shard() < shard_count) {
        ++running;
      } else if (!are_pinned || !is_dark[shard.members(0)]) {
        ++serving;
      }
    }
    shares.push_back(running / shard_count *
                     std::pow(serving / volume_shards, servers_per_program));
  }
  std::ranges::sort(shares);
  return shares;
}

double mean_share(std::size_t dark_count, bool are_pinned) {
  const std::vector<double> shares = shares_that_go_on(dark_count, are_pinned);
  const double mean = std::reduce(shares.begin(), shares.end()) / restarts;
  fmt::print("{} dark, {}: mean {:.1f}%, median {:.1f}%, worst {:.1f}%\n", dark_count,
             are_pinned ? "pinned" : "replicated", 100 * mean, 100 * shares[restarts / 2],
             100 * shares.front());
  fmt::print(
      "  {}% of restarts stop over 5%\n",
      100 * std::ranges::count_if(shares, [](double share) { return share < 0.95; }) / restarts);
  return mean;
}

TEST(DarkMachines, FiveOf300StopUnderOneProgramInTwentyIfServersAreReplicated) {
  EXPECT_GE(mean_share(5, false), 0.95);
}

TEST(DarkMachines, SevenRestartsInTenStopNoServer) {
  // One volume shard that is stopped holds up over 6% of the programs.
  EXPECT_GT(shares_that_go_on(5, false)[restarts * 3 / 10], 0.99);
}

TEST(DarkMachines, PinnedServersStopFewProgramsButThoseThatCallTheDarkMachines) {
  const double calls_no_dark_machine = std::pow(1 - (5.0 / machines), servers_per_program);
  EXPECT_GE(mean_share(5, true), 0.95 * calls_no_dark_machine);
}

}  // namespace
}  // namespace perdure::coordinator
