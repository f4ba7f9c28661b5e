#include "store/wal/files.h"
#include "store/wal/frame.h"
#include "tests/store/blobs_on_disk.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

using ::testing::HasSubstr;

class Disks : public Scenario {
 protected:
  using Scenario::Scenario;

  /// Commits a record, and returns the file and offset at which the node's disk has it.
  std::pair<std::string, std::size_t> commit_and_find(std::size_t node) {
    owner().append(shard, 100);
    site.run_for(50ms);
    for (const auto& [name, bytes] : disk(node).image()) {
      const std::size_t offset = bytes.find(site.history(shard).committed().rbegin()->second);
      if (offset != std::string::npos) return {name, offset};
    }
    ADD_FAILURE() << "the record is not on the disk";
    return {};
  }

  void churn(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      ASSERT_TRUE(commits());
      owner().trim(shard, 10);
      site.run_for(50ms);
    }
  }
};

class LoneDisk : public Disks {
 protected:
  LoneDisk() : Disks({.nodes = 1, .shards = 2}) {}
};

TEST_F(Disks, SpaceStaysFlatWhileRecordsAreTrimmed) {
  churn(200);
  const std::uint64_t early = disk(2).used_bytes();
  churn(1000);
  EXPECT_LT(disk(2).used_bytes(), early * 3 / 2);
}

TEST_F(LoneDisk, AnIdleShardSurvivesWithoutPinningOldFiles) {
  site.node(0).append_blob(ShardId{1}, {1, 100});
  site.node(0).append(ShardId{1}, 10'000);
  churn(1000);
  EXPECT_LT(disk(0).used_bytes(), 16 * site.shape().log_file_bytes);
  cut_power({0});
  start({0});
  EXPECT_TRUE(settles());
  EXPECT_EQ(site.history(ShardId{1}).committed().size(), 2);
}

TEST_F(Disks, ALaggardBehindTheTrimPointCatchesUp) {
  cut_power({1});
  churn(100);
  start({1});
  ASSERT_TRUE(settles());
  cut_power({0});
  ASSERT_TRUE(is_owned_within(1s));
  EXPECT_EQ(site.owner_of(shard), 1);
}

TEST_F(Disks, ALaggardStopsWaitingForABlobThatHasBeenTrimmed) {
  cut_power({1});
  ASSERT_TRUE(commits());
  cut_power({0, 2, 3});
  start({1});
  site.run_for(20ms);
  disk(1).set_full(true);
  // It is sent node 0's log before anybody leads, and cannot store the blob until that is gone.
  start({0});
  site.run_for(100ms);
  start({2, 3});
  ASSERT_TRUE(is_owned_within(1s));
  churn(100);
  disk(1).set_full(false);
  EXPECT_TRUE(settles());
}

TEST_F(Disks, TheLargestRecordsAndBlobsReachAReturningNode) {
  cut_power({1});
  for (int count = 0; count < 5; ++count) owner().append(shard, record_bytes_max);
  owner().append_blob(shard, {1, blob_bytes_max});
  owner().append_blob(shard, {2, 0});
  ASSERT_TRUE(all_commits());
  cut_power({0});
  start({1});
  ASSERT_TRUE(is_owned_within(2s));
  EXPECT_EQ(site.owner_of(shard), 1);
}

TEST_F(Disks, FullDisksAcknowledgeNothingUntilSpaceReturns) {
  disk(2).set_full(true);
  disk(3).set_full(true);
  owner().append(shard, 100'000);
  site.run_for(5s);
  EXPECT_EQ(committed(), 0);
  EXPECT_THAT(status(2).trouble(), HasSubstr("No space left"));
  disk(2).set_full(false);
  EXPECT_TRUE(all_commits());
  EXPECT_EQ(committed(), 1);
}

TEST_F(Disks, AFullDiskIsNotSentItsBacklogAgainAndAgain) {
  disk(3).set_full(true);
  for (std::uint64_t i = 0; i < 30; ++i) owner().append_blob(shard, {i, 1 << 20});
  ASSERT_TRUE(all_commits());
  site.run_for(1s);
  const std::uint64_t before = site.world.fabric.bytes_sent();
  site.run_for(5s);
  EXPECT_LT(site.world.fabric.bytes_sent() - before, 50 << 20);
}

TEST_F(Disks, AnOwnerWithAFullDiskMakesWay) {
  disk(0).set_full(true);
  owner().append_blob(shard, {1, 1000});
  site.run_for(500ms);
  EXPECT_EQ(site.owner_of(shard), 1);
  EXPECT_TRUE(commits());
}

TEST_F(LoneDisk, WhatAFailedSyncCoveredIsWrittenAfresh) {
  disk(0).fail_syncs(1);
  owner().append(shard, 8000);
  site.run_for(100ms);
  EXPECT_EQ(committed(), 0);
  ASSERT_TRUE(all_commits());
  cut_power({0});
  start({0});
  EXPECT_TRUE(settles());
}

TEST_F(LoneDisk, WhatAFailedSyncLeftInTheCacheIsNotTrustedAfterAKill) {
  disk(0).fail_syncs(1);
  owner().append(shard, 8000);
  site.run_for(100ms);
  site.machine(0).kill();
  start({0});
  ASSERT_TRUE(settles());
  ASSERT_EQ(committed(), 1);
  cut_power({0});
  start({0});
  EXPECT_TRUE(settles());
}

TEST_F(LoneDisk, APowerCutAtAnyWriteLosesNothingCommitted) {
  for (std::uint64_t changes = 0; changes < 100; ++changes) {
    site.machine(0).crash_during_io(changes, true);
    while (site.machine(0).running()) {
      owner().append_blob(shard, {site.world.chance.next(), 2000});
      owner().append(shard, 3000);
      owner().trim(shard, 5);
      site.run_for(10ms);
    }
    start({0});
    ASSERT_TRUE(settles());
  }
}

TEST_F(LoneDisk, DamageThatNobodyCanRepairIsRefused) {
  const auto [name, offset] = commit_and_find(0);
  ASSERT_TRUE(commits());
  cut_power({0});
  disk(0).flip_bit(name, offset);
  start({0});
  ASSERT_TRUE(site.node(0).refusal());
  EXPECT_THAT(site.node(0).refusal()->message, HasSubstr(name + " is damaged"));
}

TEST_F(Disks, ADamagedLogIsSetAsideAndRefilled) {
  const auto [name, offset] = commit_and_find(0);
  ASSERT_TRUE(commits());
  cut_power({0});
  disk(0).flip_bit(name, offset);
  const std::string damaged = disk(0).image().at(name);
  start({0});
  ASSERT_TRUE(settles());
  churn(100);
  EXPECT_EQ(disk(0).image().at(name), damaged);
}

TEST_F(Disks, ADamagedLogIsRemovedOnceItHasLongBeenRefilled) {
  const auto [name, offset] = commit_and_find(0);
  ASSERT_TRUE(commits());
  cut_power({0, 1, 2, 3});
  disk(0).flip_bit(name, offset);
  start({0});
  site.run_for(11min);
  EXPECT_TRUE(disk(0).image().contains(name));

  start({1, 2, 3});
  site.run_for(11min);
  EXPECT_FALSE(disk(0).image().contains(name));
  cut_power({0, 1});
  start({0});
  EXPECT_TRUE(is_owned_within(5s));
}

TEST_F(Disks, ARottenBlobFailsItsReadAndIsFetchedAgain) {
  const BlobId id{1, 1000};
  owner().append_blob(shard, id);
  ASSERT_TRUE(all_commits());
  rot_blob_on(disk(0), id, 500);
  EXPECT_FALSE(site.node(0).store().read_blob(id));
  site.run_for(200ms);
  EXPECT_EQ(site.node(0).store().read_blob(id).value_or(""), content_of(id));
}

TEST_F(Disks, TheScrubRepairsABlobThatNobodyReads) {
  const BlobId id{1, 1000};
  owner().append_blob(shard, id);
  site.run_for(100ms);
  rot_blob_on(disk(2), id, 500);
  site.run_for(5s);
  EXPECT_EQ(read_blob_on(disk(2), id).value_or(""), content_of(id));
}

TEST_F(Disks, ABlobWhoseEntryRottedWhileTheNodeWasOffIsFetchedAgain) {
  const BlobId id{1, 1000};
  owner().append_blob(shard, id);
  site.run_for(100ms);
  cut_power({2});
  rot_index_entry_on(disk(2), id, 30);
  start({2});
  site.run_for(1s);
  EXPECT_EQ(read_blob_on(disk(2), id).value_or(""), content_of(id));
}

TEST_F(Disks, ADiskWhoseBlobsHaveAllRottedIsRepairedInSeconds) {
  std::vector<BlobId> ids;
  ids.reserve(100);
  for (std::uint64_t i = 0; i < 100; ++i) ids.push_back({i + 1, 1000});
  for (const BlobId id : ids) owner().append_blob(shard, id);
  site.run_for(5s);
  for (const BlobId id : ids) rot_blob_on(disk(2), id, 500);
  site.run_for(10s);
  for (const BlobId id : ids) EXPECT_EQ(read_blob_on(disk(2), id).value_or(""), content_of(id));
}

TEST_F(Disks, ABlobLivesAsLongAsItsHold) {
  const BlobId id{1, 1000};
  const auto bytes = std::make_shared<const std::string>(content_of(id));
  Hold hold = owner().store().put_blob(shard, id, bytes, {}, [] {});
  site.run_for(60s);
  for (std::size_t node = 0; node < 4; ++node) EXPECT_TRUE(read_blob_on(disk(node), id));
  hold = {};
  site.run_for(5s);
  // Its space is free, so the next blob of its size takes it.
  owner().append_blob(shard, {2, 1000});
  site.run_for(100ms);
  for (std::size_t node = 0; node < 4; ++node) EXPECT_FALSE(read_blob_on(disk(node), id));
}

TEST_F(Disks, AKnownBlobIsNotSentAgain) {
  const BlobId id{1, 1 << 20};
  owner().append_blob(shard, id);
  site.run_for(100ms);
  const std::uint64_t before = site.world.fabric.bytes_sent();
  owner().append_blob(shard, id);
  ASSERT_TRUE(all_commits());
  EXPECT_LT(site.world.fabric.bytes_sent() - before, 10'000);
}

TEST_F(Disks, AnotherNodesDiskIsRefused) {
  cut_power({1});
  disk(1).restore(disk(2).image());
  start({1});
  ASSERT_TRUE(site.node(1).refusal());
  EXPECT_THAT(site.node(1).refusal()->message, HasSubstr("store of node-2, not node-1"));
}

TEST_F(Disks, TheFirstReleaseRefusesALogWhoseEntriesItCannotRead) {
  constexpr std::uint32_t first_releases_format = 2;
  std::uint32_t newest = 0;
  for (const auto& [name, bytes] : disk(1).image()) {
    const auto frame = WalFileName::parse(name) ? read_frame(bytes, 0, 0) : std::nullopt;
    disk::FileHeader header;
    if (frame && header.ParseFromString(std::string(*frame))) {
      newest = std::max(newest, header.format());
    }
  }
  EXPECT_GT(newest, first_releases_format);
}

TEST_F(Disks, ANewerFormatIsRefused) {
  disk::FileHeader header;
  header.set_format(wal_format + 1);
  cut_power({1});
  disk(1).restore({{"log-0-0", make_frame(header.SerializeAsString(), 0, 0)}});
  start({1});
  ASSERT_TRUE(site.node(1).refusal());
  EXPECT_THAT(site.node(1).refusal()->message, HasSubstr("upgrade"));
}

TEST_F(Disks, ANewerFormatIsNotTakenForDamageBesideAFileThatIsDamaged) {
  disk::FileHeader header;
  header.set_format(wal_format + 1);
  cut_power({1});
  disk(1).restore({{"log-0-0", std::string(sector_bytes, 'x')},
                   {"log-0-1", make_frame(header.SerializeAsString(), 0, 0)},
                   {"log-0-2", std::string(sector_bytes, 'x')}});
  const auto before = disk(1).image();
  start({1});
  site.run_for(1s);
  ASSERT_TRUE(site.node(1).refusal());
  EXPECT_EQ(site.node(1).refusal()->code, ENOTSUP);
  EXPECT_EQ(disk(1).image(), before);
}

}  // namespace
}  // namespace perdure::store::testing
