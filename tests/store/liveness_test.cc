// The failure detector on a site that is placed as a real one. Times are simulated.

#include "coordinator/placement.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

class Liveness : public Scenario {
 protected:
  static constexpr std::size_t racks = 10;
  static constexpr std::size_t nodes = 30;

  Liveness() : Scenario(shape()) {}

  static SimulatedSite::Shape shape() {
    std::vector<coordinator::NodePlace> places(nodes);
    for (std::size_t node = 0; node < nodes; ++node) {
      places[node] = {NodeId{node}, std::to_string(node), std::to_string(node % racks)};
    }
    const std::size_t shards = nodes * coordinator::shards_per_node;
    return {.nodes = nodes,
            .shards = shards,
            .placement = coordinator::place_shards(places, shards),
            .racks = racks};
  }

  void SetUp() override {
    Scenario::SetUp();
    site.run_for(3s);
  }

  static std::vector<std::size_t> rack(std::size_t number) {
    return {number, number + racks, number + 2 * racks};
  }

  std::size_t elections() {
    std::size_t count = 0;
    for (std::uint32_t each = 0; each < site.shape().shards; ++each) {
      count += site.history(ShardId{each}).owners();
    }
    return count;
  }

  /// Until other nodes own all that these did.
  Duration time_to_replace(const std::vector<std::size_t>& lost) {
    const Instant began = site.world.clock.now();
    const auto is_done = [&] {
      for (std::uint32_t each = 0; each < site.shape().shards; ++each) {
        bool is_owned = false;
        for (std::size_t node = 0; node < nodes; ++node) {
          is_owned |= std::ranges::count(lost, node) == 0 && site.node(node).owns(ShardId{each});
        }
        if (!is_owned) return false;
      }
      return true;
    };
    EXPECT_TRUE(site.run_until(is_done, 20s, 10ms));
    return site.world.clock.now() - began;
  }

  Duration time_to_outlive(const std::vector<std::size_t>& lost) {
    for (const std::size_t node : lost) site.machine(node).cut_power();
    return time_to_replace(lost);
  }

  /// Until some node other than these has committed a record in each shard.
  Duration time_to_commit_without(const std::vector<std::size_t>& lost) {
    const Instant began = site.world.clock.now();
    time_to_replace(lost);
    std::vector<std::pair<std::size_t, ShardId>> owners;
    for (std::uint32_t each = 0; each < site.shape().shards; ++each) {
      for (std::size_t node = 0; node < nodes; ++node) {
        if (std::ranges::count(lost, node) > 0 || !site.node(node).owns(ShardId{each})) continue;
        site.node(node).append(ShardId{each});
        owners.emplace_back(node, ShardId{each});
      }
    }
    EXPECT_EQ(owners.size(), site.shape().shards);
    const auto is_done = [&](const auto& owner) {
      TestNode& node = site.node(owner.first);
      return node.owns(owner.second) && node.all_committed(owner.second);
    };
    EXPECT_TRUE(site.run_until([&] { return std::ranges::all_of(owners, is_done); }, 20s, 10ms));
    return site.world.clock.now() - began;
  }

  std::uint64_t messages_in(Duration duration) {
    const std::uint64_t before = site.world.fabric.messages_sent();
    site.run_for(duration);
    return site.world.fabric.messages_sent() - before;
  }
};

TEST_F(Liveness, AnIdleNodeSendsFewHeartbeats) { EXPECT_LE(messages_in(10s) / 10 / nodes, 40); }

TEST_F(Liveness, ALostMachineIsReplaced) { EXPECT_LE(time_to_outlive({0}), 570ms); }

TEST_F(Liveness, ALostRackIsReplacedSooner) { EXPECT_LE(time_to_outlive(rack(0)), 470ms); }

TEST_F(Liveness, AFrozenNodeIsReplacedWithinThreeSeconds) {
  site.machine(0).loop().pause(1min);

  const Duration time = time_to_replace({0});

  EXPECT_GT(time, 2s);
  EXPECT_LE(time, 2600ms);
}

TEST_F(Liveness, AStallOfAWholeRackFor300MsCausesNoFailover) {
  const std::size_t before = elections();

  // Each at another point between two heartbeats, and none while the last is remembered.
  for (std::size_t round = 0; round < 20; ++round) {
    for (const std::size_t node : rack(round % racks)) site.machine(node).stall(300ms);
    site.run_for(10'005ms);
  }

  EXPECT_EQ(elections(), before);
}

TEST_F(Liveness, ASlowNodeCausesNoFailoverAndNoRehearsal) {
  const std::size_t before = elections();

  for (int round = 0; round < 5; ++round) {
    site.machine(0).loop().pause(1900ms);
    site.run_for(2s);
  }

  EXPECT_EQ(elections(), before);
  for (std::size_t node = 0; node < nodes; ++node) {
    EXPECT_THAT(site.node(node).successions, ::testing::IsEmpty());
  }
}

TEST_F(Liveness, AMachineThatOftenStallsIsBorneWith) {
  const std::size_t before = elections();

  for (const Duration stall : {350ms, 600ms, 400ms, 1200ms, 2000ms}) {
    site.machine(0).stall(stall);
    site.run_for(stall + 3s);
  }

  EXPECT_EQ(elections(), before);
}

TEST_F(Liveness, ANetworkThatStallsEverywhereCausesNoFailover) {
  const std::size_t before = elections();

  for (const Duration stall : {1500ms, 4000ms}) {
    for (std::size_t node = 0; node < nodes; ++node) {
      site.world.fabric.stall(site.machine(node).host(), site.world.clock.now() + stall);
    }
    site.run_for(stall + 1s);
    EXPECT_FALSE(site.node(0).store().is_calm());
  }
  site.run_for(10s);

  EXPECT_EQ(elections(), before);
  EXPECT_TRUE(site.node(0).store().is_calm());
}

TEST_F(Liveness, AFrozenNodeIsDialledOnceByEachPeer) {
  site.machine(0).loop().pause(1min);
  site.run_for(5s);

  const std::uint64_t before = site.world.fabric.dials();
  site.run_for(10s);

  EXPECT_EQ(site.world.fabric.dials(), before);
}

TEST_F(Liveness, PatienceShrinksAgain) {
  for (std::size_t node = 0; node < nodes; ++node) {
    site.world.fabric.stall(site.machine(node).host(), site.world.clock.now() + 2s);
  }
  site.run_for(33s);

  EXPECT_LE(time_to_outlive({0}), 570ms);
}

TEST_F(Liveness, AnOwnerThatIsHeardByNobodyIsReplaced) {
  for (std::size_t node = 1; node < nodes; ++node) cut(0, node);

  EXPECT_LE(time_to_commit_without({0}), 700ms);
}

TEST_F(Liveness, AnOwnerThatHearsNobodyIsReplaced) {
  for (std::size_t node = 1; node < nodes; ++node) cut(node, 0);

  EXPECT_LE(time_to_commit_without({0}), 3500ms);
}

/// For each of shard 0's followers in turn, so two of the runs strike a watcher.
class LivenessOfAFollower : public Liveness, public ::testing::WithParamInterface<std::size_t> {
 protected:
  std::size_t home() { return site.config_of(shard).members(0); }
  std::size_t follower(std::size_t ahead = 0) {
    return site.config_of(shard).members(static_cast<int>(1 + (GetParam() + ahead) % 3));
  }
};

INSTANTIATE_TEST_SUITE_P(Each, LivenessOfAFollower, ::testing::Range(0UZ, 3UZ));

TEST_P(LivenessOfAFollower, ItsRackIsLostWithTheOwners) {
  std::vector<std::size_t> lost = rack(home() % racks);
  std::ranges::copy(rack(follower() % racks), std::back_inserter(lost));
  for (const std::size_t node : lost) site.machine(node).cut_power();

  EXPECT_LE(time_to_commit_without(lost), 1s);
}

TEST_P(LivenessOfAFollower, ItFreezesWithTheOwner) {
  for (const std::size_t node : {home(), follower()}) site.machine(node).loop().pause(1min);

  EXPECT_LE(time_to_commit_without({home(), follower()}), 3s);
}

TEST_P(LivenessOfAFollower, ItCannotReachTheOthersWhenTheOwnerIsLost) {
  for (const std::size_t other : {follower(1), follower(2)}) {
    cut(follower(), other);
    cut(other, follower());
  }
  site.run_for(5s);
  site.machine(home()).cut_power();

  EXPECT_LE(time_to_commit_without({home()}), 1s);
}

}  // namespace
}  // namespace perdure::store::testing
