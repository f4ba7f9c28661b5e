// Disks that fill up, and what keeps them from it.
#include "base/local_blob_id.h"
#include "io/reserve.h"
#include "store/blobs/blob_store.h"
#include "tests/store/blobs_on_disk.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

using ::testing::HasSubstr;

constexpr std::uint64_t disk_bytes = 2 << 20;
constexpr std::uint64_t blob_bytes = 20'000;

class SmallDisks : public Scenario {
 protected:
  explicit SmallDisks(std::size_t nodes = 4) : Scenario({.nodes = nodes, .reserve = 8}) {
    for (std::size_t node = 0; node < nodes; ++node) disk(node).set_size(disk_bytes);
  }

  DiskStatus::State state(std::size_t node) { return site.node(node).store().disk().state(); }

  /// Until one is not taken. Its put is left pending.
  void fill_with_blobs() {
    do {
      owner().append_blob(shard, {site.world.chance.next(), blob_bytes});
    } while (all_commits());
  }

  /// Each blob replaces the one before, as a checkpoint does. 200 KB a second.
  void churn(Duration time) {
    for (Duration done{}; done < time; done += 100ms) {
      ASSERT_TRUE(is_owned_within(5s));
      owner().append_blob(shard, {site.world.chance.next(), blob_bytes}, {});
      owner().trim(shard, 4);
      site.run_for(100ms);
    }
  }

  /// As another program would.
  void use_up(std::size_t node) {
    const std::uint64_t bytes = disk(node).space().value().free_bytes;
    ballast_bytes = disk(node).create("ballast").value()->reserve(bytes) ? bytes : 0;
  }

  /// A record, and so a command, is still committed. It frees everything.
  void expect_trim_to_free_all() {
    ASSERT_TRUE(is_owned_within(5s));
    const std::size_t before = committed();
    owner().append(shard, 20'000);
    owner().trim(shard, 0);
    ASSERT_TRUE(site.run_until([&] { return committed() >= before + 2; }, 2s));
    site.run_for(5s);
    for (std::size_t node = 0; node < site.shape().nodes; ++node) {
      EXPECT_EQ(state(node), DiskStatus::OK) << node;
      EXPECT_LT(disk(node).used_bytes(), ballast_bytes + disk_bytes / 4) << node;
    }
    EXPECT_TRUE(commits());
  }

  std::uint64_t ballast_bytes = 0;
};

class SmallLoneDisk : public SmallDisks {
 protected:
  SmallLoneDisk() : SmallDisks(1) {}
};

TEST_F(SmallDisks, ThatBlobsHaveFilledKeepTheirOwnerAndCanBeFreed) {
  fill_with_blobs();
  // Unless no byte is left, a disk counts as full only for a second after it has refused a blob.
  owner().append_blob(shard, {site.world.chance.next(), blob_bytes});
  site.run_for(100ms);
  EXPECT_EQ(state(0), DiskStatus::FULL);
  EXPECT_THAT(status(0).trouble(), HasSubstr("No space left"));
  EXPECT_LT(owner().store().room(shard).bytes, 2 * blob_bytes);
  EXPECT_EQ(owner().losses, 0);
  expect_trim_to_free_all();
}

TEST_F(SmallDisks, WithNoByteFreeElectAnOwnerAfterAPowerCutAndCanBeFreed) {
  fill_with_blobs();
  cut_power({0, 1, 2, 3});
  for (std::size_t node = 0; node < 4; ++node) use_up(node);
  start({0, 1, 2, 3});
  expect_trim_to_free_all();
}

TEST_F(SmallLoneDisk, WithNoByteFreeStartsOnItsReserveAndThenRefillsIt) {
  fill_with_blobs();
  cut_power({0});
  use_up(0);
  start({0});
  expect_trim_to_free_all();
  EXPECT_EQ(disk(0).open(std::string(io::reserve_file)).value()->size().value(),
            site.options_of(0).reserve_bytes);
}

TEST_F(SmallLoneDisk, IsLowBeforeItIsFull) {
  while (state(0) == DiskStatus::OK) {
    owner().append_blob(shard, {site.world.chance.next(), blob_bytes});
    site.run_for(100ms);
  }
  EXPECT_EQ(state(0), DiskStatus::LOW);
  EXPECT_TRUE(commits());
}

TEST_F(SmallDisks, TheRoomIsThatOfTheBestQuorum) {
  use_up(3);
  site.run_for(500ms);
  EXPECT_GT(owner().store().room(shard).bytes, disk_bytes / 2);
  use_up(2);
  site.run_for(500ms);
  EXPECT_EQ(owner().store().room(shard).bytes, 0);
}

TEST_F(SmallDisks, AFullMemberSparesItsReserveWhileTheOthersGoOn) {
  site.run_for(2s);
  use_up(1);
  site.run_for(500ms);
  for (int count = 0; count < 50; ++count) {
    owner().append(shard, 10'000);
    ASSERT_TRUE(all_commits());
  }
  EXPECT_EQ(disk(1).open(std::string(io::reserve_file)).value()->size().value(),
            site.options_of(1).reserve_bytes);
}

TEST_F(SmallDisks, DeadBlobsDoNotPileUpAtRestartsAfterADamagedLog) {
  churn(3s);
  cut_power({1});
  for (const auto& [name, bytes] : disk(1).image()) {
    if (name.starts_with("log-")) disk(1).flip_bit(name, 12);
  }
  start({1});
  for (int round = 0; round < 8; ++round) {
    churn(3s);
    ASSERT_EQ(state(1), DiskStatus::OK) << round;
    cut_power({1});
    start({1});
  }
  EXPECT_LT(disk(1).used_bytes(), disk_bytes / 2);
}

TEST_F(SmallDisks, ARefillGetsTheSpaceOfWhatTheDamagedLogNamed) {
  for (std::uint64_t i = 0; i < 70; ++i) owner().append_blob(shard, {i, blob_bytes});
  ASSERT_TRUE(all_commits());
  site.run_for(1s);
  cut_power({1});
  for (const auto& [name, bytes] : disk(1).image()) {
    if (name.starts_with("log-")) disk(1).flip_bit(name, 12);
  }
  owner().trim(shard, 0);
  site.run_for(5s);
  for (std::uint64_t i = 100; i < 170; ++i) owner().append_blob(shard, {i, blob_bytes});
  ASSERT_TRUE(all_commits());
  start({1});
  ASSERT_TRUE(settles());
  site.run_for(5s);
  EXPECT_TRUE(read_blob_on(disk(1), {169, blob_bytes}));
}

/// Node 1 comes back with a damaged log and a full disk.
class DamagedAndFull : public SmallDisks {
 protected:
  void SetUp() override {
    SmallDisks::SetUp();
    owner().append_blob(shard, blob);
    ASSERT_TRUE(all_commits() && settles());
    site.run_for(1s);
    cut_power({0, 1, 2, 3});
    damage_log(1);
    use_up(1);
  }

  void damage_log(std::size_t node) {
    for (const auto& [name, bytes] : disk(node).image()) {
      if (name.starts_with("log-")) disk(node).flip_bit(name, 12);
    }
  }

  const BlobId blob{7, blob_bytes};
};

TEST_F(DamagedAndFull, ItKeepsEverythingAndSaysSoUntilEnoughReplicasAnswer) {
  damage_log(2);

  start({0, 1, 2});
  site.run_for(11min);

  EXPECT_EQ(read_blob_on(disk(1), blob), content_of(blob));
  EXPECT_TRUE(disk(1).image().contains("log-0-0"));
  EXPECT_THAT(status(1).trouble(), HasSubstr("keeps a damaged log"));

  start({3});
  ASSERT_TRUE(settles());
  site.run_for(10s);

  EXPECT_FALSE(disk(1).image().contains("log-0-0"));
  EXPECT_FALSE(disk(1).image().contains("last-log-0"));
}

TEST_F(DamagedAndFull, ItSuppliesABlobThatHasRottedOnAllTheOthers) {
  for (const std::size_t node : {0, 2, 3}) {
    rot_blob_on(disk(node), blob, 100);
    site.rotten.insert({node, blob});
  }
  // It begins to copy the log, and loses its source.
  start({0, 1});
  ASSERT_TRUE(site.run_until([&] { return !site.node(1).store().status().empty(); }, 5s, 10us));
  cut_power({0});
  site.run_for(30s);

  start({0, 2, 3});
  ASSERT_TRUE(settles());
  site.run_for(30s);

  EXPECT_EQ(read_blob_on(disk(0), blob), content_of(blob));
}

TEST_F(SmallDisks, ABlobOfADamagedLogOutlivesTheEntriesThatNamedItForAWhile) {
  DiskRoom room(site.machine(0).loop(), disk(0), site.options_of(0));
  sim::Disk other(site.world.chance);
  const BlobId id{7, blob_bytes};
  const std::vector<Blob> blobs{{id, std::make_shared<const std::string>(content_of(id))}};
  ASSERT_TRUE(pack_on(other)->write(blobs, Urgency::urgent));
  BlobStore blob_store(site.machine(0).loop(), pack_on(other), room, {.on_stored = [](BlobId) {}});

  for (int round = 0; round < 2; ++round) {
    blob_store.retain(id, {});
    ASSERT_TRUE(site.run_until([&] { return blob_store.has(id); }, 1s)) << round;
    blob_store.release(id);
    for (Ticks tick = 0; tick < ticks(5s); ++tick) {
      blob_store.tick();
      site.run_for(tick_length);
    }
  }
}

// The index lists a blob that has been removed until its entry is reused.
TEST_F(SmallDisks, ALocalBlobThatWasFreedBeforeAStartCastsNoDoubtOnTheDisk) {
  sim::Loop& loop = site.machine(0).loop();
  DiskRoom room(loop, disk(0), site.options_of(0));
  sim::Disk other(site.world.chance);
  const auto blob_of = [](std::uint64_t number) {
    const BlobId id{local_blob_mark << 8 | number, blob_bytes};
    return Blob{id, std::make_shared<const std::string>(content_of(id))};
  };
  const Blob freed = blob_of(1);
  const Blob rotten = blob_of(2);
  {
    const std::unique_ptr<Pack> pack = pack_on(other);
    ASSERT_TRUE(pack->write({&freed, 1}, Urgency::urgent));
    pack->remove({&freed.id, 1});
    ASSERT_TRUE(pack->erase());
  }
  BlobStore blob_store(loop, pack_on(other), room,
                       {.on_stored = [](BlobId) {}, .on_missing = [](BlobId) {}});
  const auto fail_to_read = [&](BlobId id) {
    ASSERT_TRUE(blob_store.has(id));
    EXPECT_FALSE(blob_store.read(id));
    blob_store.tick();
    site.run_for(tick_length);
    EXPECT_FALSE(blob_store.has(id));
  };

  const Hold first = blob_store.keep_local({freed.id, nullptr});
  fail_to_read(freed.id);
  EXPECT_EQ(blob_store.read_health(), ReadHealth::sound);

  const Hold second = blob_store.keep_local(rotten);
  site.run_for(1s);
  blob_store.tick();
  site.run_for(1s);
  rot_blob_on(other, rotten.id, 10);
  fail_to_read(rotten.id);
  EXPECT_EQ(blob_store.read_health(), ReadHealth::doubtful);
}

TEST_F(SmallDisks, DeadBlobsDoNotPileUpBehindAReplicaThatCannotCatchUp) {
  sim::Loop& loop = site.machine(0).loop();
  DiskRoom room(loop, disk(0), site.options_of(0));
  sim::Disk other(site.world.chance);
  BlobStore blob_store(loop, pack_on(other), room, {.on_stored = [](BlobId) {}});
  for (std::uint64_t i = 0; i < 300; ++i) {
    const BlobId id{i, blob_bytes};
    blob_store.keep_released();
    blob_store.retain(id, {});
    blob_store.store({id, std::make_shared<const std::string>(content_of(id))}, Need::urgent);
    blob_store.release(id);
    for (int tick = 0; tick < 2; ++tick) {
      room.tick();
      blob_store.tick();
      site.run_for(tick_length);
    }
  }
  EXPECT_TRUE(blob_store.has({299, blob_bytes}));
  EXPECT_LT(other.used_bytes(), disk_bytes / 2);
}

TEST_F(SmallDisks, OldBlobsAreKeptForAsLongAsAReplicaIsCatchingUp) {
  sim::Loop& loop = site.machine(0).loop();
  DiskRoom room(loop, disk(0), site.options_of(0));
  sim::Disk other(site.world.chance);
  BlobStore blob_store(loop, pack_on(other), room, {.on_stored = [](BlobId) {}});
  const auto pass = [&](Duration time, bool is_behind) {
    for (Ticks tick = 0; tick < ticks(time); ++tick) {
      if (is_behind) blob_store.keep_released();
      blob_store.tick();
    }
  };
  const BlobId old{1, 1000};
  const BlobId young{2, 1000};
  for (const BlobId id : {old, young}) {
    pass(61s, false);
    blob_store.retain(id, {});
    blob_store.store({id, std::make_shared<const std::string>(content_of(id))}, Need::urgent);
    site.run_for(tick_length);
  }
  for (const BlobId id : {old, young}) blob_store.release(id);

  pass(5min, true);
  EXPECT_TRUE(blob_store.has(old));
  EXPECT_FALSE(blob_store.has(young));

  pass(5s, false);
  EXPECT_FALSE(blob_store.has(old));
}

}  // namespace
}  // namespace perdure::store::testing
