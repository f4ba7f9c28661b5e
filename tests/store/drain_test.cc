// Drained nodes, under the production coordinator.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/store/coordinated_site.h"

namespace perdure::store::testing {
namespace {

constexpr std::size_t nodes = 8;
constexpr std::size_t shards = 32;

/// Rack 1, which is nodes 1 and 5, has been drained.
class Drain : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(site.run_until([&] { return site.is_in_order(); }, 5s, 500ms));
    for (std::size_t shard = 0; shard < shards; ++shard) {
      site.node(site.owner_of(ShardId{shard}).value()).append_blob(ShardId{shard}, {shard, 500});
    }
    site.set_drained(rack);
    ASSERT_TRUE(site.run_until([&] { return !rack_owns_any() && site.is_settled(); }, 5s));
  }

  void TearDown() override { EXPECT_THAT(site.violations, ::testing::IsEmpty()); }

  bool rack_owns_any() {
    for (std::size_t shard = 0; shard < shards; ++shard) {
      const auto owner = site.owner_of(ShardId{shard});
      if (owner && rack.contains(NodeId{*owner})) return true;
    }
    return false;
  }

  void expect_kept_away(Duration duration) {
    EXPECT_FALSE(site.run_until([&] { return rack_owns_any(); }, duration, 10ms));
    for (const auto& shard : site.survey().shards) EXPECT_TRUE(shard.owner);
  }

  void kill_coordinators() {
    site.coordinator_host(0).kill();
    site.coordinator_host(1).kill();
  }

  const std::set<NodeId> rack{NodeId{1}, NodeId{5}};
  CoordinatedSite site{1, {.nodes = nodes, .shards = shards}, 4, {.calm = 2s}};
};

TEST_F(Drain, EachShardMovesOnceToItsSuccessorAndNoReplicaMoves) {
  expect_kept_away(6s);

  for (const auto& shard : site.survey().shards) {
    const ShardConfig& config = shard.config();
    const bool has_moved = rack.contains(NodeId{config.members(0)});
    EXPECT_EQ(config.version(), 1);
    EXPECT_EQ(shard.owner, NodeId{config.members(has_moved ? 1 : 0)});
    EXPECT_EQ(site.history(ShardId{config.shard()}).owners(), has_moved ? 2 : 1);
  }
}

TEST_F(Drain, TheShardsComeHomeAfterAnUndrain) {
  site.set_drained({});

  EXPECT_TRUE(site.run_until([&] { return site.is_in_order(); }, 20s, 500ms));
}

TEST_F(Drain, AFailoverPassesOverADrainedSuccessorEvenAfterAPowerCutWithNoCoordinator) {
  kill_coordinators();
  for (std::size_t node = 0; node < nodes; ++node) site.machine(node).cut_power();

  for (const std::size_t node : {1, 2, 3, 5, 6, 7}) site.start(node);

  expect_kept_away(6s);
}

TEST_F(Drain, ANodeWithANewDiskIsStillDrained) {
  site.machine(1).cut_power();
  site.machine(1).disk().restore({});
  site.run_for(2s);

  site.start(1);

  expect_kept_away(8s);
}

TEST_F(Drain, TheListOutlivesTheControlStoreAndTheCoordinators) {
  kill_coordinators();
  site.control.items.clear();

  site.start_stopped_coordinators();

  expect_kept_away(12s);
  EXPECT_TRUE(site.control.items.contains("shards"));
}

TEST_F(Drain, AnOldControlStoreBringsBackNoDrainedOrRetiredNode) {
  site.set_drained({});
  ASSERT_TRUE(site.run_until([&] { return site.is_in_order(); }, 20s, 500ms));
  const auto backup = site.control.items.at("shards");
  site.set_drained(rack);
  site.set_retired({NodeId{2}});
  site.run_for(20s);
  kill_coordinators();
  for (std::size_t node = 0; node < nodes; ++node) site.machine(node).cut_power();

  site.control.items["shards"] = backup;
  site.start_stopped_nodes();
  site.start_stopped_coordinators();

  expect_kept_away(20s);
  EXPECT_THAT(site.retired(), ::testing::ElementsAre(NodeId{2}));
  for (const auto& shard : site.survey().shards)
    EXPECT_FALSE(takes_part(shard.config(), NodeId{2}));
}

TEST_F(Drain, AShardThatHasOnlyDrainedMembersStillGetsAnOwner) {
  std::set<NodeId> all;
  for (std::size_t node = 0; node < nodes; ++node) all.emplace(node);
  site.set_drained(all);
  site.run_for(2s);

  site.machine(0).cut_power();
  site.run_for(3s);

  for (const auto& shard : site.survey().shards) EXPECT_TRUE(shard.owner);
}

}  // namespace
}  // namespace perdure::store::testing
