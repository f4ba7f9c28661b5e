#include "base/local_blob_id.h"
#include "store/timing.h"
#include "tests/store/blobs_on_disk.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

class Pushes : public Scenario {
 protected:
  static inline const PutHints periodic{.urgency = Urgency::background};

  Hold put(BlobId id, PutHints hints) {
    return owner().store().put_blob(shard, id, std::make_shared<const std::string>(content_of(id)),
                                    std::move(hints), [this] { ++done; });
  }
  bool is_done_within(int count, Duration limit) {
    return site.run_until([&] { return done >= count; }, limit);
  }
  std::size_t copies(BlobId id) {
    std::size_t count = 0;
    for (std::size_t node = 0; node < 4; ++node) count += read_blob_on(disk(node), id) ? 1 : 0;
    return count;
  }

  int done = 0;
};

TEST_F(Pushes, SendABlobOnceToEachReplicaAndEndWhenAllHaveIt) {
  const BlobId id{1, 1 << 20};
  site.machine(3).set_job_latency({30ms, 30ms});
  const std::uint64_t before = site.world.fabric.bytes_sent();

  const Hold hold = put(id, periodic);

  ASSERT_TRUE(is_done_within(1, 1s));
  EXPECT_EQ(copies(id), 4);
  site.run_for(5s);
  EXPECT_LT(site.world.fabric.bytes_sent() - before, 3 * id.low + 100'000);
}

TEST_F(Pushes, InTheBackgroundShareTheirSyncs) {
  std::vector<Hold> holds;
  for (std::uint64_t i = 0; i < 100; ++i) {
    holds.push_back(put({i, 1000}, periodic));
    site.run_for(5ms);
  }
  ASSERT_TRUE(is_done_within(100, 1s));

  std::set<std::uint64_t> batches;
  for (const Placement& placement : pack_on(disk(2))->list()) batches.insert(placement.serial);
  EXPECT_LE(batches.size(), 500ms / tick_length + 1);
}

class LocalBlobs : public Pushes {
 protected:
  static constexpr BlobId id{local_blob_mark << 8, 5000};

  void SetUp() override {
    Pushes::SetUp();
    node = *site.owner_of(shard);
    hold = put(id, {.is_local = true});
    site.run_for(5s);
  }
  Store& store() { return site.node(node).store(); }
  void restart() {
    cut_power({node});
    site.start_stopped_nodes();
    site.run_for(20s);
  }

  std::size_t node = 0;
  Hold hold;
};

TEST_F(LocalBlobs, StayOnOneNodeUntilTheyAreLetGo) {
  EXPECT_EQ(copies(id), 1);
  EXPECT_EQ(store().read_blob(id).value(), content_of(id));
  hold = {};
  site.run_for(5s);
  EXPECT_FALSE(store().read_blob(id));
}

TEST_F(LocalBlobs, OutliveARestartIfTheyAreHeldAgain) {
  restart();
  hold = store().put_blob(shard, id, nullptr, {.is_local = true}, [] {});
  site.run_for(11min);
  EXPECT_EQ(store().read_blob(id).value(), content_of(id));
}

TEST_F(LocalBlobs, GoSomeTimeAfterARestartOtherwise) {
  restart();
  EXPECT_TRUE(store().read_blob(id));
  site.run_for(11min);
  EXPECT_FALSE(store().read_blob(id));
}

TEST_F(LocalBlobs, ThatRotAreNeitherSoughtNorCountedAsLost) {
  disk(node).flip_bit(std::string(blob_data_file), pack_on(disk(node))->find(id)->offset + 10);
  EXPECT_FALSE(store().read_blob(id));
  site.run_for(10s);
  EXPECT_FALSE(store().read_blob(id));
  site.run_for(10s);
  EXPECT_EQ(store().count_lost_blobs(), 0);
}

class Recipes : public Pushes {
 protected:
  static constexpr BlobId source{1, 1 << 20};
  static constexpr BlobId made{2, 1 << 19};

  /// Gives how many times the blob crossed the network.
  std::uint64_t put_from(BlobPart origin) {
    const std::string bytes = content_of(source).substr(1000, made.low);
    const std::uint64_t before = site.world.fabric.bytes_sent();
    const Hold hold = owner().store().put_blob(
        shard, made, std::make_shared<const std::string>(bytes),
        {.urgency = Urgency::background, .origins = {origin}}, [this] { ++done; });
    EXPECT_TRUE(is_done_within(1, 500ms));
    for (std::size_t node = 0; node < 4; ++node) {
      EXPECT_TRUE(read_blob_on(disk(node), made).value_or("") == bytes) << node;
    }
    return (site.world.fabric.bytes_sent() - before) / made.low;
  }

  void store_source() {
    owner().append_blob(shard, source);
    site.run_for(1s);
  }
};

TEST_F(Recipes, SpareTheNetwork) {
  store_source();
  EXPECT_EQ(put_from({source, 1000, made.low}), 0);
}

TEST_F(Recipes, GiveWayToTheBytesIfTheSourceIsMissingOrTheOutcomeDiffers) {
  EXPECT_EQ(put_from({source, 1000, made.low}), 3);
  done = 0;
  store_source();
  site.run_for(5s);
  EXPECT_EQ(put_from({source, 1000, made.low - 1}), 3);
}

TEST_F(Recipes, DoNotSpreadRot) {
  store_source();
  site.rotten.emplace(2, source);
  rot_blob_on(disk(2), source, 0);
  EXPECT_GE(put_from({source, 1000, made.low}), 1);
}

TEST_F(Pushes, WaitOnlyOnceForAReplicaThatIsSlow) {
  site.machine(3).set_job_latency({5s, 5s});
  const Hold first = put({1, 1000}, {});
  ASSERT_TRUE(is_done_within(1, 300ms));

  const Hold second = put({2, 1000}, {});

  EXPECT_TRUE(is_done_within(2, 20ms));
}

TEST_F(Pushes, ThatAReplicaCannotStoreAreFetchedOnceItCan) {
  cut_power({3});
  site.run_for(2s);
  disk(2).set_full(true);
  const Hold hold = put({1, 100'000}, {});
  EXPECT_FALSE(is_done_within(1, 3s));

  disk(2).set_full(false);

  ASSERT_TRUE(is_done_within(1, 2s));
  EXPECT_EQ(copies({1, 100'000}), 3);
}

TEST_F(Pushes, OfABigCheckpointLetASmallOnePassAndAreNotSentTwice) {
  for (std::size_t node = 1; node < 4; ++node) site.machine(node).set_job_latency({20ms, 40ms});
  const std::uint64_t before = site.world.fabric.bytes_sent();
  std::vector<Hold> holds(41);
  for (std::uint64_t i = 0; i < 40; ++i) holds[i] = put({i, 2 << 20}, periodic);
  site.run_for(1ms);
  holds[40] = put({40, 1000}, periodic);

  ASSERT_TRUE(
      site.run_until([&] { return site.node(3).store().read_blob({40, 1000}).has_value(); }));
  EXPECT_LT(done, 20);
  ASSERT_TRUE(is_done_within(41, 10s));
  EXPECT_LT(site.world.fabric.bytes_sent() - before, 3 * (81 << 20));
}

TEST_F(Pushes, InTheBackgroundOfMoreThanAReplicaHasRoomForAllArrive) {
  site.machine(3).set_job_latency({300ms, 300ms});
  std::vector<Hold> holds(30);
  for (std::uint64_t i = 0; i < 30; ++i) holds[i] = put({i, 3 << 20}, periodic);

  // They wait for the slow replica, but all is done as soon as for urgent ones.
  site.run_for(25s);

  EXPECT_EQ(done, 30);
  for (std::uint64_t i = 0; i < 30; ++i) EXPECT_EQ(copies({i, 3 << 20}), 4);
}

TEST_F(Pushes, OfMoreThanAReplicaHasRoomForAllArrive) {
  site.machine(3).set_job_latency({300ms, 300ms});
  std::vector<Hold> holds(30);
  for (std::uint64_t i = 0; i < 30; ++i) holds[i] = put({i, 3 << 20}, {});

  ASSERT_TRUE(is_done_within(30, 10s));
  site.run_for(15s);
  for (std::uint64_t i = 0; i < 30; ++i) EXPECT_EQ(copies({i, 3 << 20}), 4);
}

}  // namespace
}  // namespace perdure::store::testing
