// What is left when a replica that is catching up turns out to be the last.

#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

/// A record with many blobs stands for a process's checkpoint, which makes earlier ones needless.
class CatchingUp : public Scenario {
 protected:
  CatchingUp() : Scenario({.nodes = 3}) {}

  /// Like a real trim, it keeps a record from before the checkpoint.
  void checkpoint(std::uint64_t blobs) {
    owner().append(shard);
    for (std::uint64_t blob = 0; blob < blobs; ++blob) {
      owner().append_blob(shard, {++blobs_made, 256 << 10});
    }
    ASSERT_TRUE(all_commits(10s));
    owner().trim(shard, blobs + 1);
    ASSERT_TRUE(all_commits());
    site.run_for(500ms);
  }

  std::size_t records_on(std::size_t node) {
    std::size_t count = 0;
    site.node(node).store().peek(shard, [&](std::string_view) { ++count; });
    return count;
  }

  std::uint64_t blobs_made = 0;
};

TEST_F(CatchingUp, KeepsTheOldLogAndItsBlobsUntilTheNewOneIsWhole) {
  checkpoint(4);
  const std::uint64_t head = status(2).head_index();
  cut_power({2});
  owner().append(shard);
  checkpoint(200);
  start({2});
  site.run_for(300ms);

  cut_power({0, 1, 2});
  start({2});
  site.run_for(70s);

  EXPECT_EQ(status(2).head_index(), head);
  EXPECT_EQ(records_on(2), 6);
  EXPECT_TRUE(site.node(2).store().read_blob({1, 256 << 10}));
}

TEST_F(CatchingUp, PutsOffATrimThatItHasReachedUntilTheCheckpointIsHere) {
  checkpoint(4);
  cut_power({2});
  checkpoint(200);
  start({2});
  site.run_for(300ms);

  cut_power({0, 1, 2});
  start({2});
  site.run_for(70s);

  EXPECT_FALSE(status(2).is_partial());
  EXPECT_TRUE(site.node(2).store().read_blob({1, 256 << 10}));
}

TEST_F(CatchingUp, FromNothingIsPartialUntilItHasWhatARecordWasForgottenFor) {
  cut_power({2});
  disk(2).restore({});
  owner().append(shard);
  for (int blob = 0; blob < 200; ++blob) owner().append_blob(shard, {++blobs_made, 256 << 10});
  ASSERT_TRUE(all_commits(10s));
  owner().forget(shard, 200);
  site.run_for(2s);

  start({2});
  site.run_for(300ms);

  EXPECT_TRUE(status(2).is_partial());
  EXPECT_TRUE(site.run_until([&] { return !status(2).is_partial(); }, 60s));
}

TEST_F(CatchingUp, EndsWithOnlyTheNewLogThoughThatIsTrimmedMeanwhile) {
  checkpoint(4);
  cut_power({2});
  owner().append(shard);
  checkpoint(200);
  start({2});
  site.run_for(300ms);
  checkpoint(10);

  ASSERT_TRUE(site.run_until([&] { return status(2).head_index() == status(0).head_index(); }));
  EXPECT_EQ(records_on(2), 12);
}

TEST_F(CatchingUp, FromNothingIsReportedAsPartialUntilItIsDone) {
  cut_power({2});
  disk(2).restore({});
  checkpoint(200);
  start({2});
  ASSERT_TRUE(site.run_until([&] { return records_on(2) > 10; }));
  site.run_for(100ms);
  cut_power({2});
  start({2});

  EXPECT_TRUE(status(2).is_partial());
  ASSERT_TRUE(site.run_until([&] { return records_on(2) == 202; }));
  EXPECT_FALSE(status(2).is_partial());
}

TEST_F(CatchingUp, IsNoLackOfAQuorumWhileTheBlobsOfOneRecordKeepComing) {
  cut_power({2});
  checkpoint(600);
  std::vector<BlobId> blobs;
  for (std::uint64_t blob = 1; blob <= blobs_made; ++blob) blobs.push_back({blob, 256 << 10});
  owner().append(shard, 20, blobs);
  owner().trim(shard, 1);
  ASSERT_TRUE(all_commits());
  site.run_for(1s);
  cut_power({0, 1});
  start({0, 1, 2});
  ASSERT_TRUE(site.run_until([&] { return status(0).proven(); }));
  cut_power({1});
  site.world.fabric.set_latency({200ms, 200ms});

  site.run_for(12s);

  ASSERT_LT(status(2).head_index(), status(0).head_index());
  EXPECT_FALSE(status(2).lacks_quorum());
  EXPECT_TRUE(is_owned_within(300s));
}

}  // namespace
}  // namespace perdure::store::testing
