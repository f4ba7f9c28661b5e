#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

constexpr std::uint64_t mib = 1 << 20;

/// Node N owns shard N, and has a replica of the other three.
class SlowDisk : public Scenario {
 protected:
  static constexpr std::uint64_t blob_bytes = 128 << 10;

  SlowDisk() : Scenario({.shards = 4, .log_file_bytes = 256 << 10}) {}

  void slow_all_disks(std::uint64_t bytes_per_s) {
    for (std::size_t node = 0; node < 4; ++node) site.machine(node).set_disk_speed(bytes_per_s);
  }
  /// Puts them all at once. A record then names each, as that of a checkpoint does.
  void put(std::size_t node, std::uint64_t bytes, Urgency urgency = Urgency::background,
           std::optional<Instant> due = {}) {
    for (std::uint64_t i = 0; i < bytes / blob_bytes; ++i) {
      const BlobId id{++blobs_made, blob_bytes};
      site.node(node).append_blob(ShardId{node}, id, {.urgency = urgency, .due = due});
    }
  }
  Instant now(std::size_t node) { return site.machine(node).loop().now(); }
  /// Puts 2.5 MiB a second that are each due at once, and gives how far their records are behind.
  Duration lag_of_checkpoints(std::size_t node, Duration span) {
    const std::uint64_t before = saved(node);
    for (Duration passed{}; passed < span; passed += 50ms) {
      put(node, blob_bytes, Urgency::background, now(node));
      site.run_for(50ms);
    }
    return span - 50ms * static_cast<std::int64_t>((saved(node) - before) / blob_bytes);
  }
  /// The bytes of the node's blobs whose records are committed.
  std::uint64_t saved(std::size_t node) { return site.node(node).commit_times.size() * blob_bytes; }
  [[nodiscard]] bool saves(std::size_t node, std::uint64_t bytes, Duration limit) {
    return site.run_until([&] { return saved(node) >= bytes; }, limit);
  }
  /// How long each of a series of calls takes, if a call is three commits in a row.
  std::vector<Duration> time_calls(std::size_t node, Duration span) {
    std::vector<Duration> times;
    for (const Instant end = site.world.clock.now() + span; site.world.clock.now() < end;) {
      const Instant began = site.world.clock.now();
      for (int i = 0; i < 3; ++i) {
        site.node(node).append(ShardId{node});
        EXPECT_TRUE(site.run_until([&] { return site.node(node).all_committed(ShardId{node}); }));
      }
      times.push_back(site.world.clock.now() - began);
    }
    return times;
  }

  std::uint64_t blobs_made = 0;
};

TEST_F(SlowDisk, LeavesTheLogRoomAndBlobsTheRest) {
  slow_all_disks(8 * mib);
  for (std::size_t node = 1; node < 4; ++node) put(node, 14 * mib);
  site.run_for(2s);

  const std::vector<Duration> times = time_calls(0, 5s);

  EXPECT_LT(std::ranges::max(times), 300ms);
  EXPECT_GT(times.size(), 100);
  EXPECT_GT(saved(1) + saved(2) + saved(3), 24 * mib);
  EXPECT_TRUE(site.node(0).store().is_saturated());
  const BlobWaits waits = site.node(0).store().blob_waits();
  EXPECT_GT(waits.rested, Duration{});
  EXPECT_TRUE(
      std::ranges::any_of(waits.unwritten, [](const auto& kind) { return kind.second > 0; }));
}

TEST_F(SlowDisk, IsUsedInFullWhileTheLogIsQuietAndThenIsNoLongerSaturated) {
  site.machine(0).set_disk_speed(8 * mib);
  const std::vector<Hold> holds = [&] {
    std::vector<Hold> made(128);
    for (Hold& hold : made) {
      const BlobId id{++blobs_made, blob_bytes};
      hold = site.node(0).store().put_blob(shard, id,
                                           std::make_shared<const std::string>(content_of(id)),
                                           {.urgency = Urgency::bulk}, [] {});
    }
    return made;
  }();

  site.run_for(2300ms);
  EXPECT_TRUE(site.node(0).store().read_blob({blobs_made, blob_bytes}));
  site.run_for(5s);
  EXPECT_FALSE(site.node(0).store().is_saturated());
}

TEST_F(SlowDisk, CountsInTheLoadOfItsOwnNodeAndNotOfTheOwnerThatWaitsForIt) {
  site.machine(3).set_disk_speed(mib);
  std::ignore = lag_of_checkpoints(0, 3s);

  EXPECT_GT(site.node(3).store().delays().checkpoint_us(), 200ms / 1us);
  EXPECT_EQ(site.node(0).store().delays().checkpoint_us(), 0);
}

TEST_F(SlowDisk, OfOneReplicaPacesTheOwnerSoThatItStaysFitToStandIn) {
  site.machine(3).set_disk_speed(4 * mib);
  const std::uint64_t sent_before = site.world.fabric.bytes_sent();
  put(0, 40 * mib);
  site.run_for(5s);
  EXPECT_LT(saved(0), 5 * 4 * mib);

  cut_power({2});

  EXPECT_LT(std::ranges::max(time_calls(1, 2s)), 1s);
  ASSERT_TRUE(saves(0, 40 * mib, 30s));
  EXPECT_LT(site.world.fabric.bytes_sent() - sent_before, 3 * 40 * mib);
}

TEST_F(SlowDisk, OfOneReplicaHoldsUpNoCheckpointThatIsDueAndCatchesUpLater) {
  site.machine(3).set_disk_speed(1 * mib);

  EXPECT_LT(lag_of_checkpoints(0, 8s), 700ms);

  site.machine(3).set_disk_speed(100 * mib);
  EXPECT_TRUE(site.run_until([&] { return status(3).head_index() == status(0).head_index(); }));
}

TEST_F(SlowDisk, TakesItsOwnNodesCheckpointsFirstOnceTheyAreOverdue) {
  site.machine(3).set_disk_speed(4 * mib);
  for (std::size_t node = 0; node < 3; ++node) put(node, 12 * mib, Urgency::bulk);

  EXPECT_LT(lag_of_checkpoints(3, 8s), 1500ms);
}

TEST_F(SlowDisk, OfASecondReplicaIsWaitedForWhileTheFirstIsBehind) {
  site.machine(3).set_disk_speed(1 * mib);
  lag_of_checkpoints(0, 2s);
  site.machine(3).set_disk_speed(100 * mib);
  site.machine(2).set_job_latency({1s, 1s});
  const BlobId id{++blobs_made, blob_bytes};
  bool is_done = false;

  const Hold hold = site.node(0).store().put_blob(
      shard, id, std::make_shared<const std::string>(content_of(id)),
      {.urgency = Urgency::background, .due = now(0)}, [&] { is_done = true; });

  ASSERT_TRUE(site.run_until([&] { return is_done; }));
  EXPECT_TRUE(site.node(2).store().read_blob(id));
}

TEST_F(SlowDisk, ThatHasAllButStoppedIsLeftBehindAndCatchesUpLater) {
  site.machine(3).set_job_latency({4s, 4s});
  put(0, 16 * mib);
  ASSERT_TRUE(saves(0, 16 * mib, 4s));

  site.machine(3).set_job_latency({100us, 1ms});
  ASSERT_TRUE(site.run_until([&] { return status(3).head_index() == status(0).head_index(); }));

  site.machine(3).set_disk_speed(2 * mib);
  put(0, 8 * mib);
  EXPECT_FALSE(saves(0, 24 * mib, 3s)) << "it is waited for again";
}

TEST_F(SlowDisk, ThatIsFloodedWithBulkStillTakesSmallCheckpointsPromptly) {
  site.machine(3).set_disk_speed(4 * mib);
  for (std::size_t node = 0; node < 3; ++node) put(node, 12 * mib, Urgency::bulk);
  site.run_for(3s);
  const BlobId id{++blobs_made, blob_bytes};
  bool is_done = false;

  const Hold hold =
      site.node(0).store().put_blob(shard, id, std::make_shared<const std::string>(content_of(id)),
                                    {.urgency = Urgency::background}, [&] { is_done = true; });

  EXPECT_TRUE(site.run_until([&] { return is_done; }, 600ms));
  EXPECT_TRUE(site.node(3).store().read_blob(id));
}

TEST_F(SlowDisk, IsCrowdedByBulkOnlyWhileThatGetsThroughSlowly) {
  const auto is_crowded = [&] { return site.node(3).store().is_crowded_by_bulk(); };
  put(0, 16 * mib, Urgency::bulk);
  EXPECT_FALSE(site.run_until(is_crowded, 2s));

  slow_all_disks(8 * mib);
  put(0, 16 * mib);
  EXPECT_FALSE(site.run_until(is_crowded, 4s));

  put(0, 16 * mib, Urgency::bulk);
  EXPECT_TRUE(site.run_until(is_crowded, 1s));
  ASSERT_TRUE(saves(0, 48 * mib, 20s));
  site.run_for(3s);
  EXPECT_FALSE(is_crowded());
}

TEST_F(SlowDisk, ThatIsCatchingUpStillTakesItsOwnCheckpoints) {
  site.machine(3).set_job_latency({4s, 4s});
  put(0, 40 * mib);
  ASSERT_TRUE(saves(0, 40 * mib, 6s));
  site.machine(3).set_job_latency({100us, 1ms});
  site.machine(3).set_disk_speed(4 * mib);
  site.run_for(4s);

  put(3, 2 * mib);

  EXPECT_TRUE(saves(3, 2 * mib, 3s));
  EXPECT_LT(status(3).head_index(), status(0).head_index());
}

// The shares of one run depend on how the owners' bursts happen to fall, so it adds up four.
TEST(SlowDisks, AreSharedEquallyByOwnersThatBeginAtDifferentTimes) {
  struct Trial final : SlowDisk {
    void TestBody() override {
      SetUp();
      site.run_for(head_start);
      site.machine(3).set_disk_speed(8 * mib);
      put(0, 50 * mib);
      site.run_for(2s);
      put(1, 30 * mib);
      site.run_for(3s);
      const std::array before{saved(0), saved(1)};
      site.run_for(3s);
      shares = {saved(0) - before[0], saved(1) - before[1]};
      TearDown();
    }
    Duration head_start{};
    std::array<std::uint64_t, 2> shares{};
  };
  std::uint64_t earlier = 0;
  std::uint64_t later = 0;

  for (int round = 0; round < 4; ++round) {
    Trial trial;
    trial.head_start = round * 1013ms;
    trial.TestBody();
    earlier += trial.shares[0];
    later += trial.shares[1];
  }

  EXPECT_NEAR(1.0 * later / earlier, 1, 0.3);
}

TEST_F(SlowDisk, IsSharedInFavourOfTheOwnerWhoseCheckpointsAreLater) {
  slow_all_disks(8 * mib);
  put(0, 30 * mib, Urgency::background, now(0));
  put(1, 30 * mib, Urgency::background, now(1) - 15s);

  site.run_for(5s);

  EXPECT_GT(saved(1), saved(0) * 3 / 2);
  EXPECT_GT(saved(0), 3 * mib);
}

}  // namespace
}  // namespace perdure::store::testing
