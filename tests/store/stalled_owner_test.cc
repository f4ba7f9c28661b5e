#include "store/blobs/owed_blobs.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

constexpr std::uint64_t blob_bytes = 128 << 10;

/// Node 0 owns the shard, and stores checkpoints that are due while its disk stalls.
class StalledOwner : public Scenario {
 protected:
  StalledOwner() : Scenario({.log_file_bytes = 256 << 10}) {}

  void put(std::uint64_t bytes = blob_bytes) {
    last_blob = {++blobs_made, bytes};
    site.node(0).append_blob(shard, last_blob,
                             {.urgency = Urgency::background, .due = site.world.clock.now()});
  }
  /// Puts 2.5 MiB a second, and keeps the last 20 records.
  void store_for(Duration span) {
    for (Duration passed{}; passed < span; passed += 50ms) {
      put();
      if (blobs_made % 10 == 0) site.node(0).trim(shard, 20);
      site.run_for(50ms);
    }
  }
  void fall_behind() {
    store_for(2s);
    site.machine(0).set_disk_stall(700ms);
    store_for(6s);
  }
  [[nodiscard]] bool all_catch_up() {
    return site.run_until([&] {
      for (std::size_t node = 1; node < 4; ++node) {
        if (status(node).head_index() != status(0).head_index()) return false;
      }
      return site.is_settled() && site.node(0).store().blob_waits().owed_bytes == 0;
    });
  }

  std::uint64_t blobs_made = 0;
  BlobId last_blob;
};

TEST_F(StalledOwner, DelaysNoCheckpointAndNoCommit) {
  fall_behind();

  EXPECT_TRUE(all_commits(300ms));
  EXPECT_LT(std::ranges::max(owner().commit_times), 100ms);
}

TEST_F(StalledOwner, ReadsWhatItsDiskLacks) {
  fall_behind();
  ASSERT_TRUE(all_commits());
  Store& store = owner().store();
  const std::array<BlobPart, 2> parts{{{last_blob, 5000, 100}, {last_blob, blob_bytes - 7, 100}}};

  const auto read = store.read_blob_parts(parts, Urgency::urgent);

  EXPECT_GT(store.blob_waits().owed_bytes, 0);
  EXPECT_EQ(read[0].value(), content_of(last_blob).substr(5000, 100));
  EXPECT_EQ(read[1].value(), content_of(last_blob).substr(blob_bytes - 7));
  EXPECT_FALSE(store.lacks(last_blob));
  EXPECT_EQ(store.size_of(last_blob), blob_bytes);
}

TEST_F(StalledOwner, WaitsForItsDiskOnceItOwesMuch) {
  site.machine(0).set_disk_stall(700ms);
  for (std::uint64_t bytes = 0; bytes < OwedBlobs::bytes_max + (32 << 20); bytes += 4 << 20)
    put(4 << 20);

  EXPECT_FALSE(all_commits(8s));
  EXPECT_EQ(owner().store().blob_waits().owed_bytes, OwedBlobs::bytes_max);
}

TEST_F(StalledOwner, WaitsForItsDiskWhileAnotherMemberIsAway) {
  cut_power({3});
  fall_behind();

  EXPECT_EQ(owner().store().blob_waits().owed_bytes, 0);
}

TEST_F(StalledOwner, StandsInForAMemberThatIsLostOnceItHasCaughtUp) {
  fall_behind();
  cut_power({3});
  owner().append(shard);
  EXPECT_FALSE(all_commits());

  site.machine(0).set_disk_stall({});

  EXPECT_TRUE(all_commits(15s));
}

TEST_F(StalledOwner, CatchesUpAndThenHasAllOnItsOwnDisk) {
  fall_behind();
  site.machine(0).set_disk_stall({});
  ASSERT_TRUE(all_catch_up());
  site.run_for(1s);
  cut_power({0, 1, 2, 3});

  start({0});

  EXPECT_TRUE(site.node(0).store().read_blob(last_blob));
}

TEST_F(StalledOwner, WritesWhatItOwesAgainIfThatFails) {
  fall_behind();
  disk(0).fail_syncs(3);
  site.machine(0).set_disk_stall({});

  ASSERT_TRUE(all_catch_up());
  EXPECT_TRUE(commits());
}

TEST_F(StalledOwner, HandsOverAndCatchesUpAsAFollower) {
  fall_behind();
  ASSERT_TRUE(all_commits());
  ASSERT_TRUE(owner().store().pass_on(shard));
  ASSERT_TRUE(site.run_until([&] { return site.owner_of(shard).value_or(0) != 0; }, 1s));
  EXPECT_TRUE(commits());

  site.machine(0).set_disk_stall({});

  ASSERT_TRUE(all_catch_up());
  EXPECT_TRUE(site.node(0).store().read_blob(last_blob));
}

// Its disk must hold a state that the shard once had, in case it becomes the last.
TEST_F(StalledOwner, KeepsAnOlderLogWithAllItsBlobs) {
  fall_behind();
  cut_power({0, 1, 2, 3});
  site.machine(0).set_disk_stall({});
  start({0});
  site.run_for(1s);
  AdminRequest request;
  ShardConfig& alone = *request.add_accept_loss() = site.config_of(shard);
  alone.clear_members();
  alone.add_members(0);

  site.ask(0, request);

  ASSERT_TRUE(is_owned_within(10s));
  EXPECT_GE(owner().records_handed, 20);
  // Committed records are lost, as is meant.
  std::erase_if(site.violations, [](const auto& text) { return !text.contains("lacks a blob"); });
}

/// The parameter is the one follower that keeps its disk.
class StalledOwnerAndWiped : public StalledOwner,
                             public ::testing::WithParamInterface<std::size_t> {};

// The next owner checks each committed record and its blobs.
TEST_P(StalledOwnerAndWiped, LosesNothingCommitted) {
  fall_behind();
  cut_power({0, 1, 2, 3});
  for (std::size_t node = 1; node < 4; ++node) {
    if (node != GetParam()) disk(node).restore({});
  }
  site.machine(0).set_disk_stall({});

  start({0, 1, 2, 3});

  ASSERT_TRUE(settles());
  EXPECT_TRUE(commits());
}

INSTANTIATE_TEST_SUITE_P(Each, StalledOwnerAndWiped, ::testing::Values(1, 2, 3));

}  // namespace
}  // namespace perdure::store::testing
