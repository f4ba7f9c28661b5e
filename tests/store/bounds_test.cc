// No log, however long or busy, takes more than a bounded part of a turn or of memory.

#include "store/wal/batch.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

class Bounds : public Scenario {
 protected:
  static constexpr std::size_t record_bytes = 10'000;

  Bounds() : Scenario({.log_file_bytes = 1 << 20}) {}

  bool is_congested() { return owner().store().is_congested(shard); }
};

TEST_F(Bounds, AShardIsCongestedWhileTooMuchIsUncommitted) {
  for (const std::size_t node : {1, 2, 3}) site.machine(node).loop().pause(200ms);
  std::size_t bytes = 0;
  for (; !is_congested() && bytes < 2 * uncommitted_bytes_max; bytes += record_bytes) {
    owner().append(shard, record_bytes);
  }
  EXPECT_NEAR(bytes, uncommitted_bytes_max, 2 * record_bytes);
  site.run_for(100ms);
  EXPECT_TRUE(is_congested());

  // It ends before the last record is committed.
  ASSERT_TRUE(site.run_until([&] {
    owner().append(shard, 20, {}, std::nullopt);
    return !is_congested();
  }));
  EXPECT_FALSE(owner().all_committed(shard));
  EXPECT_TRUE(all_commits());
}

TEST_F(Bounds, ASuccessorTakesUpALongLogOverManyTurns) {
  constexpr std::size_t records = 200;
  for (std::size_t each = 0; each < records; ++each) owner().append(shard, record_bytes);
  ASSERT_TRUE(all_commits());
  cut_power({0});
  ASSERT_TRUE(is_owned_within(1s));
  EXPECT_EQ(owner().records_handed, records);
  EXPECT_LE(owner().most_bytes_in_a_turn, adoption_step_bytes + record_bytes);
  EXPECT_GE(owner().most_bytes_in_a_turn, record_bytes);
}

TEST_F(Bounds, ALongLogThatIsTrimmedLosesItsFilesAFewAtEachBatch) {
  constexpr std::uint64_t file_bytes = 1 << 20;
  while (disk(0).used_bytes() < 48 * file_bytes) {
    owner().append(shard, file_bytes / 4);
    ASSERT_TRUE(all_commits());
  }
  owner().trim(shard, 1);
  owner().append(shard);
  ASSERT_TRUE(all_commits());
  site.run_for(2s);
  owner().append(shard);

  std::uint64_t used = disk(0).used_bytes();
  const auto has_shrunk = [&] {
    const std::uint64_t before = std::exchange(used, disk(0).used_bytes());
    EXPECT_LE(before, used + 9 * file_bytes);
    return used < 16 * file_bytes;
  };
  EXPECT_TRUE(site.world.clock.run_until(has_shrunk, 2s));
}

TEST_F(Bounds, ALogThatIsTrimmedInBurstsReusesItsFilesAndGivesThemBackOnceItIsQuiet) {
  constexpr std::uint64_t file_bytes = 1 << 20;
  site.has_noisy_records = true;
  // Each fills eight files in 4 s.
  const auto write_bursts = [&](int count) {
    const std::uint64_t before = disk(0).bytes_written();
    for (int record = 1; record <= 512 * count; ++record) {
      owner().append(shard, 16 << 10);
      if (record % 512 == 0) owner().trim(shard, 2);
      site.run_for(8ms);
    }
    return disk(0).bytes_written() - before;
  };
  write_bursts(3);

  EXPECT_LT(write_bursts(2), 22 * file_bytes);
  EXPECT_GT(disk(0).used_bytes(), 9 * file_bytes);

  site.run_for(11s);
  EXPECT_LT(disk(0).used_bytes(), 9 * file_bytes);
}

/// Shard 1 is a volume shard.
class BoundsWithVolumes : public Scenario {
 protected:
  BoundsWithVolumes()
      : Scenario({.shards = 2, .log_file_bytes = 256 << 10, .placement = placement()}) {}

  void SetUp() override {
    AdminRequest request;
    for (const ShardConfig& config : placement()) *request.add_create() = config;
    for (const std::size_t node : {0, 1, 2, 3}) site.ask(node, request);
    ASSERT_TRUE(site.run_until([&] { return site.owner_of(shard) && site.owner_of(ShardId{1}); }));
  }

  static std::vector<ShardConfig> placement() {
    std::vector<ShardConfig> configs(2);
    for (ShardConfig& config : configs) {
      config.set_shard_count(1);
      config.set_volume_shards(1);
      config.set_version(1);
      for (const std::uint64_t node : {0, 1, 2, 3}) config.add_members(node);
    }
    configs[1].set_shard(1);
    return configs;
  }
};

TEST_F(BoundsWithVolumes, ALogThatAwaitsItsTrimIsNotWrittenAgainWhileItGrows) {
  const auto most_written_in_a_step = [&](int steps, std::size_t volume_bytes) {
    std::uint64_t most = 0;
    for (int step = 0; step < steps; ++step) {
      const std::uint64_t before = disk(0).bytes_written();
      if (volume_bytes > 0) owner().append(ShardId{1}, volume_bytes);
      owner().append(shard, 40 << 10);
      owner().trim(shard, 1);
      site.run_for(50ms);
      most = std::max(most, disk(0).bytes_written() - before);
    }
    return most;
  };

  EXPECT_LT(most_written_in_a_step(250, 8 << 10), 800 << 10);
  most_written_in_a_step(600, 0);
  EXPECT_LT(disk(0).used_bytes(), 32 << 20);
}

TEST(WalBatches, ALargeChangeIsLeftForAWorkerAndComesOutTheSame) {
  const std::string payload(1 << 20, 'x');
  const std::deque<SavedEntry> entries(3, {Entry(Ballot{1}, payload)});
  disk::Batch batch;
  WalBatch made(batch);
  made.begin(1);
  made.add({"", 4, {entries.begin(), entries.begin() + 1}, payload.size()});
  EXPECT_FALSE(made.is_large());
  made.add({"", 7, entries, 3 * payload.size()});
  EXPECT_TRUE(made.is_large());

  for (const std::uint64_t generation : {5, 6}) {
    ASSERT_TRUE(batch.ParseFromString(std::string(made.encode(generation))));
    EXPECT_EQ(batch.oldest_generation(), generation);
    ASSERT_EQ(batch.changes_size(), 2);
    EXPECT_EQ(batch.changes(1).first_index(), 7);
    EXPECT_EQ(batch.changes(1).entries(2).payload(), payload);
  }
}

}  // namespace
}  // namespace perdure::store::testing
