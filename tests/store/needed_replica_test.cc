#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

/// Shard N is on node N and the next three. Node 3 is sent far more than its disk can take.
class SlowReplica : public Scenario {
 protected:
  static constexpr std::uint64_t blob_bytes = 128 << 10;
  static constexpr Duration gap = 100ms;

  SlowReplica() : Scenario({.nodes = 6, .shards = 6, .log_file_bytes = 256 << 10}) {}

  void put(ShardId to) {
    const std::size_t node = site.owner_of(to).value();
    site.node(node).append_blob(
        to, {++blobs_made, blob_bytes},
        {.urgency = Urgency::background, .due = site.machine(node).loop().now()});
  }

  /// Puts 1.25 MiB a second there, and four times that to shard 2. Gives how far the first's
  /// records were behind at worst.
  Duration worst_lag_of(ShardId watched) {
    const auto count = [&] { return std::ssize(site.history(watched).committed()); };
    const std::int64_t before = count();
    Duration worst{};
    for (Duration passed{}; passed < 15s; passed += gap) {
      put(watched);
      for (int i = 0; i < 4; ++i) put(ShardId{2});
      site.run_for(gap);
      worst = std::max(worst, passed - gap * (count() - before));
    }
    return worst;
  }

  void lose_node_1() {
    cut_power({1});
    site.run_for(3s);
    site.machine(3).set_disk_speed(3 << 20);
  }

  std::uint64_t blobs_made = 0;
};

TEST_F(SlowReplica, ServesFirstTheShardThatHasNoQuorumWithoutIt) {
  lose_node_1();
  EXPECT_LT(worst_lag_of(ShardId{0}), 2500ms);
}

TEST_F(SlowReplica, DoesSoEvenIfThatShardsOwnerLeavesItBehindInAnother) {
  lose_node_1();
  ASSERT_EQ(site.owner_of(ShardId{1}), site.owner_of(ShardId{2}));
  EXPECT_LT(worst_lag_of(ShardId{1}), 2500ms);
}

}  // namespace
}  // namespace perdure::store::testing
