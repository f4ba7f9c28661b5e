#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

constexpr std::uint64_t mib = 1 << 20;

/// Node 0 stores checkpoints that are due, and node 3 is too slow for them.
class LeftBehind : public Scenario {
 protected:
  /// The log keeps so many records, which name about 12 MiB.
  static constexpr std::uint64_t records_kept = 110;

  LeftBehind() : Scenario({.log_file_bytes = 256 << 10}) {}

  /// Puts 2.5 MiB a second until `done`, and returns whether that came within `limit`.
  bool stores_until(const std::function<bool()>& done, Duration limit) {
    for (Duration passed{}; passed < limit && !done(); passed += 50ms) {
      site.node(0).append_blob(
          shard, {++blobs_made, 128 << 10},
          {.urgency = Urgency::background, .due = site.machine(0).loop().now()});
      if (blobs_made % 10 == 0) site.node(0).trim(shard, records_kept);
      site.run_for(50ms);
    }
    return done();
  }
  std::uint64_t lag() { return status(0).head_index() - status(3).head_index(); }
  /// By then the trims have overtaken it several times.
  [[nodiscard]] bool falls_behind(std::uint64_t bytes_per_s) {
    site.machine(3).set_disk_speed(bytes_per_s);
    return stores_until([&] { return lag() > 4 * records_kept; }, 40s);
  }

  std::uint64_t blobs_made = 0;
};

TEST_F(LeftBehind, CatchesUpUnderLoadOnceItIsQuick) {
  ASSERT_TRUE(falls_behind(1 * mib));

  site.machine(3).set_disk_speed(100 * mib);

  EXPECT_TRUE(stores_until([&] { return lag() <= 2; }, 3s));
}

TEST_F(LeftBehind, WritesWhatTheQuorumNeedsFirstWhenAnotherMemberIsLost) {
  ASSERT_TRUE(falls_behind(2 * mib));

  cut_power({2});
  site.run_for(100ms);
  const std::size_t before = committed();

  EXPECT_TRUE(stores_until([&] { return committed() > before; }, 12s));
}

TEST_F(LeftBehind, IsNoStandInForAnotherMemberThatTurnsSlow) {
  ASSERT_TRUE(falls_behind(1 * mib));
  site.machine(2).set_disk_speed(1 * mib);

  Duration longest{};
  for (const Instant end = site.machine(0).loop().now() + 20s;
       site.machine(0).loop().now() < end;) {
    const Instant began = site.machine(0).loop().now();
    site.node(0).append(shard);
    const std::uint64_t record = status(0).head_index();
    ASSERT_TRUE(stores_until([&] { return status(0).committed() >= record; }, 30s));
    longest = std::max(longest, site.machine(0).loop().now() - began);
  }

  EXPECT_LT(longest, 1s);
}

/// Node 3 is a member of both shards, and only shard 0 has node 2.
class BehindForAnotherShard : public Scenario {
 protected:
  BehindForAnotherShard()
      : Scenario({.nodes = 5,
                  .shards = 2,
                  .log_file_bytes = 256 << 10,
                  .placement = {config_of(0, {0, 1, 2, 3}), config_of(1, {1, 0, 4, 3})}}) {}

  static ShardConfig config_of(std::uint64_t number, const std::vector<std::uint64_t>& members) {
    ShardConfig config;
    config.set_shard(number);
    config.set_shard_count(2);
    config.set_version(1);
    config.mutable_members()->Assign(members.begin(), members.end());
    return config;
  }
};

TEST_F(BehindForAnotherShard, IsPressedForABlobThatItTurnsOutToBeNeededFor) {
  site.machine(3).set_disk_speed(1 * mib);
  const PutHints overdue{.urgency = Urgency::background, .due = site.world.clock.now() - 5s};
  for (std::uint64_t blob = 1; blob <= 100; ++blob)
    site.node(1).append_blob(ShardId{1}, {blob, 128 << 10}, overdue);
  cut_power({2});
  site.run_for(1s);

  site.node(0).append_blob(shard, {1000, 128 << 10}, overdue);

  EXPECT_TRUE(all_commits(5s));
}

/// The parameter is the one quick member that keeps its disk.
class LeftBehindAndWiped : public LeftBehind, public ::testing::WithParamInterface<std::size_t> {};

// The next owner checks each committed record and its blobs.
TEST_P(LeftBehindAndWiped, LosesNothingCommitted) {
  ASSERT_TRUE(falls_behind(1 * mib));
  cut_power({0, 1, 2, 3});
  for (std::size_t node = 0; node < 3; ++node) {
    if (node != GetParam()) disk(node).restore({});
  }
  site.machine(3).set_disk_speed(100 * mib);

  start({0, 1, 2, 3});

  ASSERT_TRUE(settles());
  EXPECT_GE(owner().records_handed, records_kept);
  EXPECT_TRUE(commits());
}

INSTANTIATE_TEST_SUITE_P(Each, LeftBehindAndWiped, ::testing::Values(0, 1, 2));

}  // namespace
}  // namespace perdure::store::testing
