#include "coordinator/placement.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

namespace perdure::coordinator {
namespace {

/// Each on its own machine, filling one rack after another.
std::vector<NodePlace> make_nodes(int count, int racks) {
  std::vector<NodePlace> nodes(count);
  for (int i = 0; i < count; ++i) {
    nodes[i] = {NodeId(i), fmt::format("machine-{}", i), fmt::format("rack-{}", i * racks / count)};
  }
  return nodes;
}

struct Size {
  int nodes;
  int racks;
};

class Placement : public ::testing::TestWithParam<Size> {
 protected:
  std::vector<NodePlace> nodes = make_nodes(GetParam().nodes, GetParam().racks);
  std::vector<store::ShardConfig> shards = place_shards(nodes, nodes.size() * shards_per_node);
};

TEST_P(Placement, MembersAreInDifferentRacks) {
  for (const store::ShardConfig& shard : shards) {
    std::set<std::string> racks;
    for (const std::uint64_t node : shard.members()) racks.insert(nodes.at(node).rack);
    EXPECT_EQ(shard.members_size(), std::min(GetParam().racks, 4));
    EXPECT_EQ(racks.size(), shard.members_size());
  }
}

TEST_P(Placement, SparesAreInTwoFurtherRacksAndEvenlySpread) {
  std::map<std::uint64_t, std::size_t> roles;
  for (const store::ShardConfig& shard : shards) {
    std::set<std::string> racks;
    for (const std::uint64_t node : shard.members()) racks.insert(nodes.at(node).rack);
    for (const std::uint64_t node : shard.spares()) {
      EXPECT_TRUE(racks.insert(nodes.at(node).rack).second);
      EXPECT_LE(++roles[node], 3 * shards_per_node);
    }
    EXPECT_EQ(shard.spares_size(), GetParam().racks >= 6 ? 2 : 0);
  }
}

TEST_P(Placement, HomesTakeTurns) {
  std::set<std::uint64_t> homes;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (shard % nodes.size() == 0) homes.clear();
    EXPECT_TRUE(homes.insert(shards[shard].members(0)).second);
  }
}

TEST_P(Placement, TheShardsOfAHomeShareAQuorum) {
  std::map<std::uint64_t, std::map<std::uint64_t, std::size_t>> shared;
  for (const store::ShardConfig& shard : shards) {
    for (const std::uint64_t node : shard.members()) ++shared[shard.members(0)][node];
  }
  for (const auto& [home, counts] : shared) {
    EXPECT_GT(std::ranges::count(std::views::values(counts), shards_per_node),
              shards.front().members_size() / 2);
  }
}

TEST_P(Placement, ALostRackLoadsTheSurvivorsEvenly) {
  for (int rack = 0; rack < GetParam().racks; ++rack) {
    const std::string lost = fmt::format("rack-{}", rack);
    std::map<std::uint64_t, int> gains;
    for (const NodePlace& node : nodes) {
      if (node.rack != lost) gains[node.id.value()] = 0;
    }
    for (const store::ShardConfig& shard : shards) {
      if (nodes[shard.members(0)].rack == lost) ++gains.at(shard.members(1));
    }
    const auto [least, most] = std::ranges::minmax(std::views::values(gains));
    EXPECT_LE(most - least, 1) << lost;
  }
}

TEST_P(Placement, NoNodeHoldsMuchMoreThanItsShare) {
  std::map<std::uint64_t, std::size_t> replicas;
  for (const store::ShardConfig& shard : shards) {
    for (const std::uint64_t node : shard.members()) ++replicas[node];
  }
  const std::size_t share = shards_per_node * shards.front().members_size();
  for (const auto& [node, count] : replicas) EXPECT_LE(count, share + 2) << node;
}

TEST_P(Placement, TheOrderOfTheNodesDoesNotMatter) {
  std::ranges::reverse(nodes);

  EXPECT_TRUE(std::ranges::equal(place_shards(nodes, shards.size()), shards, {},
                                 &store::ShardConfig::SerializeAsString,
                                 &store::ShardConfig::SerializeAsString));
}

INSTANTIATE_TEST_SUITE_P(Sizes, Placement,
                         ::testing::Values(Size{3, 3}, Size{4, 4}, Size{8, 4}, Size{13, 5},
                                           Size{24, 6}, Size{300, 10}));

TEST(LargePlacement, MachinesThatFollowEachOtherHoldNoCopiesForOneAnother) {
  std::vector<NodePlace> nodes = make_nodes(300, 10);
  for (NodePlace& node : nodes) node.rack = fmt::format("rack-{}", node.id.value() % 10);
  const auto shards = place_shards(nodes, 300 * shards_per_node, 300);

  int shared = 0;
  for (std::size_t first = 300 * shards_per_node; first + 3 <= shards.size(); ++first) {
    std::set<std::uint64_t> holders;
    for (std::size_t shard = first; shard < first + 3; ++shard) {
      holders.insert(shards[shard].members().begin(), shards[shard].members().end());
    }
    shared += 12 - static_cast<int>(holders.size());
  }

  EXPECT_LT(shared, 100);
}

TEST(SmallPlacement, WithFewRacksMembersAreOnDifferentMachines) {
  std::vector<NodePlace> nodes = make_nodes(4, 2);
  nodes[1].machine = nodes[0].machine;

  for (const store::ShardConfig& shard : place_shards(nodes, 8)) {
    std::set<std::string> machines;
    for (const std::uint64_t node : shard.members()) machines.insert(nodes[node].machine);
    EXPECT_EQ(shard.members_size(), 3);
    EXPECT_EQ(machines.size(), 3);
    EXPECT_NE(nodes[shard.members(0)].rack, nodes[shard.members(1)].rack);
  }
}

TEST(SmallPlacement, OneNodeHoldsEverything) {
  EXPECT_THAT(place_shards(make_nodes(1, 1), 8).at(7).members(), ::testing::ElementsAre(0));
}

}  // namespace
}  // namespace perdure::coordinator
