// Counterexamples that models/shard_log.pml found for changes of members.

#include "store/log/proof.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

class StaleReports : public Scenario {
 protected:
  void part(std::size_t one, std::size_t other) {
    cut(one, other);
    cut(other, one);
  }

  [[nodiscard]] bool changes_members_to(std::initializer_list<std::uint64_t> members) {
    const std::size_t owner = site.owner_of(shard).value();
    AdminRequest request;
    ShardConfig& wanted = *request.add_propose() = status(owner).config();
    wanted.mutable_members()->Assign(members.begin(), members.end());
    site.ask(owner, request);
    return site.run_until([&] {
      return std::ranges::equal(status(owner).config().members(), members) &&
             !status(owner).changing();
    });
  }
};

TEST_F(StaleReports, AVoteDoesNotCountForMembersThatCameAfterIt) {
  // Node 1 stands, gets the vote of node 2 alone, and stalls.
  const sim::Disk::Image old = disk(2).image();
  const std::uint64_t first_ballot = status(1).ballot();
  for (const std::size_t node : {1, 2, 3}) part(0, node);
  site.run_for(450ms);
  cut(1, 3);
  cut(2, 3);
  ASSERT_TRUE(site.run_until([&] { return status(2).ballot() > first_ballot; }));
  site.run_for(50ms);
  ASSERT_EQ(status(3).ballot(), first_ballot);
  const Instant stall_ends = site.machine(1).loop().now() + 10s;
  site.machine(1).loop().pause(10s);

  // Node 2 loses that vote. The others go on, and make 1 and 2 a quorum.
  cut_power({2});
  disk(2).restore(old);
  site.world.fabric.heal();
  part(1, 2);
  part(1, 3);
  start({2});
  ASSERT_TRUE(site.run_until([&] { return site.is_proven(2); }));
  ASSERT_TRUE(all_commits(10s));
  ASSERT_LT(status(0).ballot(), status(1).ballot());
  ASSERT_TRUE(changes_members_to({0, 1, 2}));
  ASSERT_TRUE(commits());

  // Node 1 copies the change, and has to wait for the blob that follows it.
  site.run_for(stall_ends + 300ms - site.machine(0).loop().now());
  site.world.fabric.heal();

  EXPECT_TRUE(settles());
  EXPECT_TRUE(commits());
}

/// Node 1 was removed from {0, 1, 2}, has been invited back, and is copying a log from its start.
class ReturningTombstone : public ::testing::Test {
 protected:
  static constexpr Ballot ballot{100'000};
  static constexpr std::uint64_t removed_at = 4;

  static ShardConfig members(std::uint64_t version, std::initializer_list<std::uint64_t> nodes) {
    ShardConfig config;
    config.set_shard_count(1);
    config.set_version(version);
    config.mutable_members()->Assign(nodes.begin(), nodes.end());
    return config;
  }

  void copy(Entry entry) {
    log.put(log.head().index + 1, std::move(entry));
    static_cast<void>(log.take_change(log.head().index));
    log.on_synced();
  }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  sim::Disk disk{chance};
  DiskRoom room{loop, disk, {.reserve_bytes = 0}};
  BlobStore blob_store{loop, std::make_unique<Pack>(disk), room, {}};
  Log log{{.config = members(1, {0, 1, 2}), .promise = ballot}, blob_store};
  store::Proof proof{NodeId{1}, removed_at};
};

TEST_F(ReturningTombstone, IsNotProvenByOldReportsUntilItsLogHoldsItsRemoval) {
  for (const std::uint64_t node : {0, 2}) {
    proof.on_report({.node = NodeId{node}, .promise = ballot, .head = {ballot, 1}, .whole = true});
  }

  copy({ballot, ""});
  EXPECT_FALSE(proof.holds(log));

  copy(Entry::of_config(ballot, members(removed_at, {0, 2, 3})));
  EXPECT_TRUE(proof.holds(log));
}

}  // namespace
}  // namespace perdure::store::testing
