// A slow link costs a few times the bytes over the rate, and nothing else.

#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

/// The parameter is the rate, in bytes a second.
class SlowLink : public Scenario, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr std::size_t record_bytes = 1 << 20;

  SlowLink() : Scenario({.log_file_bytes = 16 << 20}) {}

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

  for (std::uint64_t count = 1; count <= 4; ++count) {
    owner().append_blob(shard, {count, record_bytes}, {.urgency = Urgency::background});
  }

  EXPECT_TRUE(site.run_until([&] { return committed() == before + 4; },
                             time_for(3 * 4 * record_bytes), 50ms));
  EXPECT_EQ(site.node(0).losses, 0);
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

INSTANTIATE_TEST_SUITE_P(, SlowLink, ::testing::Values(50'000, 250'000, 1'000'000));

}  // namespace
}  // namespace perdure::store::testing
