// A slow link costs a few times the bytes over the rate, and nothing else.

#include <ranges>

#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

/// The parameter is the rate, in bytes a second.
class SlowLink : public Scenario, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr std::size_t record_bytes = 1 << 20;

  explicit SlowLink(std::size_t shards = 1)
      : Scenario({.shards = shards, .log_file_bytes = 16 << 20}) {}

  void slow_down(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) {
      site.world.fabric.limit(site.machine(node).host(), GetParam(), GetParam());
    }
  }

  [[nodiscard]] static Duration time_for(std::size_t bytes) {
    return 3s + 2 * bytes * 1000 / GetParam() * 1ms;
  }

  [[nodiscard]] bool catches_up(std::size_t node, Duration limit) {
    const auto has_all = [&] {
      const auto all = site.node(node).store().status();
      return !all.empty() && site.owner_of(shard) && site.is_proven(node) &&
             all[0].head_index() == status(*site.owner_of(shard)).head_index();
    };
    return site.run_until(has_all, limit, 50ms);
  }

  /// While node 3 is away.
  void write(std::size_t records, std::size_t blobs) {
    for (std::size_t count = 0; count < records; ++count) owner().append(shard, record_bytes);
    for (std::uint64_t count = 1; count <= blobs; ++count) {
      owner().append_blob(shard, {count, record_bytes});
    }
    ASSERT_TRUE(all_commits(10s));
  }
};

TEST_P(SlowLink, ALargeRecordIsCommittedByTheSameOwner) {
  slow_down({0, 1, 2, 3});
  const std::uint64_t dials = site.world.fabric.dials();

  owner().append(shard, record_bytes);

  EXPECT_TRUE(all_commits(time_for(3 * record_bytes)));
  EXPECT_EQ(site.node(0).losses, 0);
  EXPECT_EQ(site.world.fabric.dials(), dials);
}

TEST_P(SlowLink, LargeBlobsAreCommitted) {
  slow_down({0, 1, 2, 3});
  const std::size_t before = committed();
  const std::uint64_t sent = site.world.fabric.bytes_sent();

  for (std::uint64_t count = 1; count <= 4; ++count) {
    owner().append_blob(shard, {count, record_bytes}, {.urgency = Urgency::background});
  }

  EXPECT_TRUE(site.run_until([&] { return committed() == before + 4; },
                             time_for(3 * 4 * record_bytes), 50ms));
  EXPECT_EQ(site.node(0).losses, 0);
  EXPECT_LT(site.world.fabric.bytes_sent() - sent, 3 * 5 * record_bytes);
}

TEST_P(SlowLink, ANodeThatWasAwayCatchesUp) {
  cut_power({3});
  write(6, 4);
  slow_down({3});

  start({3});

  EXPECT_TRUE(catches_up(3, time_for(10 * record_bytes)));
}

TEST_P(SlowLink, ANewDiskIsRefilled) {
  cut_power({3});
  write(6, 4);
  disk(3).restore({});
  slow_down({3});

  start({3});

  EXPECT_TRUE(catches_up(3, time_for(10 * record_bytes)));
}

TEST_P(SlowLink, AShardWhoseQuorumMustFirstCatchUpGetsAnOwner) {
  cut_power({3});
  write(4, 2);
  cut_power({0});
  slow_down({1, 2, 3});

  start({3});

  EXPECT_TRUE(is_owned_within(time_for(6 * record_bytes)));
  EXPECT_TRUE(commits());
}

TEST_P(SlowLink, AnOwnerThatLosesPowerInMidRecordIsReplacedAsSoonAsEver) {
  slow_down({0});
  owner().append(shard, record_bytes);
  site.run_for(1s);

  cut_power({0});

  EXPECT_TRUE(is_owned_within(1s));
}

/// Node 3 is behind in each of its shards, and is needed for their quorums once node 0 has gone.
class SlowLaggard : public SlowLink {
 protected:
  static constexpr std::size_t shards = 4;
  static constexpr std::size_t bytes_behind = shards * 6 * record_bytes;

  SlowLaggard() : SlowLink(shards) {}

  /// In each, a large blob and then more records than a feed's credit.
  void write_all() {
    for (ShardId each; each.value() < shards; each = each.next()) {
      TestNode& leader = site.node(site.owner_of(each).value());
      leader.append_blob(each, {each.value() + 1, 2 * record_bytes});
      ASSERT_TRUE(site.run_until([&] { return leader.all_committed(each); }));
      site.run_for(1s);
      for (int count = 0; count < 64; ++count) leader.append(each, record_bytes / 16);
      ASSERT_TRUE(site.run_until([&] { return leader.all_committed(each); }));
    }
  }

  [[nodiscard]] bool are_all_owned_within(Duration limit) {
    const auto are_owned = [&] {
      return std::ranges::all_of(std::views::iota(0UL, shards), [&](std::size_t each) {
        return site.owner_of(ShardId{each}).has_value();
      });
    };
    return site.run_until(are_owned, limit, 50ms);
  }
};

TEST_P(SlowLaggard, ThatHasRestartedCatchesUpAndOwnersAreElected) {
  cut_power({3});
  ASSERT_TRUE(are_all_owned_within(5s));
  write_all();
  cut_power({0});
  slow_down({3});

  start({3});

  EXPECT_TRUE(are_all_owned_within(time_for(bytes_behind)));
}

TEST_P(SlowLaggard, ThatWasCutOffCatchesUpAndOwnersAreElected) {
  site.world.fabric.isolate(site.machine(3).host());
  site.run_for(5s);
  write_all();
  cut_power({0});
  site.run_for(5s);

  site.world.fabric.heal();
  slow_down({3});

  EXPECT_TRUE(are_all_owned_within(time_for(bytes_behind)));
}

const auto rates = ::testing::Values(50'000, 250'000, 1'000'000);
INSTANTIATE_TEST_SUITE_P(, SlowLink, rates);
INSTANTIATE_TEST_SUITE_P(, SlowLaggard, rates);

}  // namespace
}  // namespace perdure::store::testing
