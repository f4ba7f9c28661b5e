#include "store/log/refill_pace.h"
#include "tests/store/blobs_on_disk.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

/// Node 3 is back, and has missed 128 MiB of blobs over all the shards.
class Refill : public Scenario {
 protected:
  static constexpr std::uint64_t shard_count = 32;
  static constexpr std::uint64_t blob_bytes = 128 << 10;

  Refill() : Scenario({.shards = shard_count}) {}

  void SetUp() override {
    Scenario::SetUp();
    cut_power({3});
    site.run_for(3s);
    for (std::uint64_t blob = 0; blob < 1024; ++blob) {
      const ShardId each{blob % shard_count};
      site.node(site.owner_of(each).value()).append_blob(each, {blob, blob_bytes});
      site.run_for(2ms);
    }
    site.run_for(1s);
    site.world.fabric.set_latency({500us, 1ms});
    sent_before = site.world.fabric.bytes_sent();
    start({3});
  }

  /// Names the shard's blobs in a new record, and trims the rest.
  void carry_forward(ShardId each) {
    std::vector<BlobId> blobs;
    for (std::uint64_t blob = each.value(); blob < 1024; blob += shard_count) {
      blobs.push_back({blob, blob_bytes});
    }
    TestNode& node = site.node(site.owner_of(each).value());
    node.append(each, 20, std::move(blobs));
    node.trim(each, 1);
  }

  void damage_log() {
    cut_power({3});
    for (const auto& [name, bytes] : disk(3).image()) {
      if (name.starts_with("log-")) disk(3).flip_bit(name, 8);
    }
  }

  std::uint64_t mebibytes_sent() { return (site.world.fabric.bytes_sent() - sent_before) >> 20; }

  std::uint64_t sent_before = 0;
};

TEST_F(Refill, OfManyShardsKeepsToOnePace) {
  site.run_for(1s);

  EXPECT_LT(mebibytes_sent(), 8 + 32 + 4);
  EXPECT_TRUE(settles());
  EXPECT_LT(mebibytes_sent(), 132);
}

TEST_F(Refill, KeepsToThePaceThoughTheLogsAreTrimmedPastItsStart) {
  for (int round = 0; round < 5; ++round) {
    site.run_for(200ms);
    for (std::uint64_t number = 0; number < shard_count; ++number) carry_forward(ShardId{number});
  }

  EXPECT_LT(mebibytes_sent(), 8 + 32 + 4);
  cut_power({2});
  site.run_for(2s);
  EXPECT_GE(mebibytes_sent(), 128) << "at the pace, it takes 2.8 s more";
}

TEST_F(Refill, IsNotHeldUpByAPeerWithASlowDisk) {
  site.machine(0).set_job_latency({1s, 1s});

  site.run_for(8s);

  EXPECT_GE(mebibytes_sent(), 128);
}

TEST_F(Refill, AfterDamageToTheLogFetchesOnlyTheBlobsThatAreDamagedToo) {
  ASSERT_TRUE(settles());
  damage_log();
  const BlobId rotten{7, blob_bytes};
  rot_blob_on(disk(3), rotten, 0);
  sent_before = site.world.fabric.bytes_sent();

  start({3});

  ASSERT_TRUE(settles());
  EXPECT_LT(mebibytes_sent(), 4);
  EXPECT_EQ(read_blob_on(disk(3), rotten), content_of(rotten));
}

TEST_F(Refill, AfterDamageToTheLogChecksManyBlobsInEachTurnAtABusyDisk) {
  ASSERT_TRUE(settles());
  damage_log();
  site.machine(3).set_job_latency({20ms, 20ms});

  start({3});

  EXPECT_TRUE(site.run_until([&] { return site.is_proven(3); }, 5s, 50ms));
}

TEST(SalvageOrder, BlobsThatAQuorumWaitsForGoFirst) {
  SimulatedSite site(1, {});
  sim::Disk disk(site.world.chance);
  std::vector<Blob> blobs;
  for (std::uint64_t number = 1; number <= 1000; ++number) {
    const BlobId id{number, 100};
    blobs.push_back({id, std::make_shared<const std::string>(content_of(id))});
  }
  ASSERT_TRUE(pack_on(disk)->write(blobs, Urgency::urgent));
  DiskRoom room(site.machine(0).loop(), disk, site.options_of(0));
  std::vector<BlobId> stored;
  BlobStore blob_store(site.machine(0).loop(), pack_on(disk), room,
                       {.on_stored = [&](BlobId id) { stored.push_back(id); }, .wake = [] {}});
  blob_store.finish_loading();
  for (const Blob& blob : blobs) blob_store.retain(blob.id, {});

  blob_store.await({&blobs.back().id, 1});
  site.run_for(10s);

  ASSERT_EQ(stored.size(), blobs.size());
  EXPECT_EQ(stored[1], blobs.back().id) << "the first was under way";
}

TEST(RefillPace, IsSlowerForANewcomerWhileCommitsAreSlow) {
  SimulatedSite site(1, {});
  sim::Disk disk(site.world.chance);
  const BlobId id{7, 256 << 10};
  const std::vector<Blob> blobs{{id, std::make_shared<const std::string>(content_of(id))}};
  ASSERT_TRUE(pack_on(disk)->write(blobs, Urgency::urgent));
  DiskRoom room(site.machine(0).loop(), disk, site.options_of(0));
  BlobStore blob_store(site.machine(0).loop(), pack_on(disk), room, {});
  blob_store.retain(id, {});
  CommitTime commit_time;
  const auto mebibytes_a_second = [&](bool is_for_newcomer) {
    RefillPace pace(blob_store, commit_time);
    int admitted = 0;
    for (Ticks tick = 0; tick < ticks(20s); ++tick, pace.tick()) {
      while (pace.admit(id, is_for_newcomer)) ++admitted;
    }
    return admitted / 4 / 20;
  };

  EXPECT_EQ(mebibytes_a_second(true), 32);
  for (int commit = 0; commit < 100; ++commit) commit_time.note(1s);
  EXPECT_EQ(mebibytes_a_second(true), 8);
  EXPECT_EQ(mebibytes_a_second(false), 32);
}

TEST_F(Refill, ThatEveryQuorumWaitsForGoesAtFullSpeed) {
  cut_power({2});

  EXPECT_TRUE(site.run_until([&] { return site.is_proven(3); }, 500ms));
}

TEST_F(Refill, GoesAtFullSpeedWhileCommitsWaitForAMemberThatIsOnlySlow) {
  site.machine(2).set_job_latency({2s, 2s});

  for (std::uint64_t number = 0; number < shard_count; ++number) {
    site.node(site.owner_of(ShardId{number}).value()).append(ShardId{number});
  }
  site.run_for(1500ms);

  EXPECT_GE(mebibytes_sent(), 112) << "the pace allows 56";
}

TEST_F(Refill, GoesAtFullSpeedWhenAnotherDiskHangs) {
  cut_power({3});
  site.machine(2).set_job_latency({1h, 1h});
  site.node(site.owner_of(shard).value()).append(shard, 20);
  site.run_for(6s);

  start({3});

  EXPECT_TRUE(site.run_until([&] { return mebibytes_sent() >= 64; }, 1s));
}

}  // namespace
}  // namespace perdure::store::testing
