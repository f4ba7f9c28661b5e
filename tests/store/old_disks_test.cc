// More disks go back than a proof allows for.

#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

class OldDisks : public Scenario {
 protected:
  using Scenario::Scenario;

  /// Leaves the site without power, and those disks from before a record that node 3 lacks too.
  void go_back(std::initializer_list<std::size_t> nodes) {
    std::map<std::size_t, sim::Disk::Image> images;
    for (const std::size_t node : nodes) images[node] = disk(node).image();
    work();
    cut_power({3});
    ASSERT_TRUE(commits());
    cut_power({0, 1, 2});
    for (const auto& [node, image] : images) disk(node).restore(image);
  }

  void work() {
    for (int round = 0; round < 3; ++round) {
      for (ShardId each; each.value() < site.shape().shards; each = each.next()) {
        site.node(site.owner_of(each).value()).append(each);
      }
      site.run_for(1s);
    }
  }
};

TEST_F(OldDisks, TwoAndALaggardDoNotOutvoteTheData) {
  go_back({0, 1});
  start({0, 1, 3});
  EXPECT_FALSE(is_owned_within(10s));

  start({2});
  EXPECT_TRUE(settles());
}

TEST_F(OldDisks, TwoThatHaveMissedAStartNeedNoPeerToFindThemOut) {
  cut_power({3});
  const std::array old{disk(0).image(), disk(1).image()};
  ASSERT_TRUE(commits());
  cut_power({0, 1, 2});
  for (const std::size_t node : {0, 1}) disk(node).restore(old[node]);
  site.old_copies = {0, 1};

  start({0, 1, 3});
  EXPECT_FALSE(is_owned_within(10s));

  start({2});
  EXPECT_TRUE(settles());
}

TEST_F(OldDisks, OneThatHasMissedAStartCatchesUpThoughAMemberIsAway) {
  const sim::Disk::Image old = disk(0).image();
  ASSERT_TRUE(commits());
  cut_power({0, 1, 2, 3});
  disk(0).restore(old);
  site.old_copies = {0};

  start({0, 1, 2});

  EXPECT_TRUE(is_owned_within(5s) && commits());
}

TEST_F(OldDisks, TwoAreFoundOutThoughTheyHaveRestartedAndAnsweredEachOther) {
  go_back({0, 1});
  for (int round = 0; round < 40; ++round) {
    start({0, 1});
    site.run_for(500ms);
    cut_power({0, 1});
  }
  start({0, 1});
  site.run_for(1s);
  cut(1, 3);
  cut(3, 1);
  start({3});

  EXPECT_FALSE(is_owned_within(10s));
  EXPECT_TRUE(status(0).is_hot_copy() && status(1).is_hot_copy());
}

TEST_F(OldDisks, DoNotDiscreditTheOriginalsThatArePutBack) {
  const std::array old{disk(0).image(), disk(1).image()};
  work();
  cut_power({0, 1, 2, 3});
  const std::array originals{disk(0).image(), disk(1).image()};
  for (const std::size_t node : {0, 1}) disk(node).restore(old[node]);
  start({0, 1, 3});
  ASSERT_FALSE(is_owned_within(5s));

  cut_power({0, 1});
  for (const std::size_t node : {0, 1}) disk(node).restore(originals[node]);
  start({0, 1});

  EXPECT_TRUE(is_owned_within(5s));
}

TEST_F(OldDisks, AreNeverSuspectedAfterPowerCuts) {
  for (int round = 0; round < 200; ++round) {
    for (int record = 0; record < 8; ++record) {
      owner().append(shard, site.world.chance.below(4000));
      site.run_for(1us * site.world.chance.below(3000));
    }
    owner().trim(shard, 1);
    site.run_for(1ms * site.world.chance.below(1500));
    cut_power({0, 1, 2, 3});
    start({0, 1, 2, 3});
    ASSERT_TRUE(site.run_until([&] {
      for (std::size_t node = 0; node < 4; ++node) EXPECT_TRUE(status(node).whole());
      return site.is_settled();
    }));
  }
}

class SnapshotsInTurn : public OldDisks {
 protected:
  SnapshotsInTurn() : OldDisks({.nodes = 8, .shards = 8}) {}
};

TEST_F(SnapshotsInTurn, LeaveAShardThatIsBehindTheOthersWaitingForAnOperator) {
  std::vector<sim::Disk::Image> images;
  for (std::size_t node = 0; node < 8; ++node) {
    if (node == 4) work();
    images.push_back(disk(node).image());
  }
  cut_power({0, 1, 2, 3, 4, 5, 6, 7});
  for (std::size_t node = 0; node < 8; ++node) disk(node).restore(images[node]);
  site.start_stopped_nodes();
  EXPECT_FALSE(is_owned_within(10s));
  EXPECT_THAT(site.violations, ::testing::IsEmpty());

  AdminRequest request;
  request.add_vouch(shard.value());
  for (const std::size_t node : {0, 1, 2, 3}) site.ask(node, request);

  EXPECT_TRUE(is_owned_within(5s));
  // The operator has given those records up.
  site.violations.clear();
}

TEST_F(SnapshotsInTurn, AreFoundOutThoughTheLaterOnesFollowARecordAtOnce) {
  constexpr ShardId later_shard{4};
  site.run_for(3300ms);
  std::map<std::size_t, sim::Disk::Image> images;
  for (std::size_t node = 0; node < 4; ++node) images[node] = disk(node).image();
  owner().append(shard);
  ASSERT_TRUE(all_commits());
  TestNode& later_owner = site.node(site.owner_of(later_shard).value());
  later_owner.append(later_shard);
  ASSERT_TRUE(site.run_until([&] { return later_owner.all_committed(later_shard); }));
  cut_power({0, 1, 2, 3, 4, 5, 6, 7});
  for (std::size_t node = 0; node < 4; ++node) disk(node).restore(images[node]);

  site.start_stopped_nodes();

  EXPECT_FALSE(is_owned_within(20s));
}

/// Nodes 4 and 6 deal only with half of shard 0, and nodes 5 and 7 with the other half.
class TwoWitnesses : public OldDisks {
 protected:
  TwoWitnesses()
      : OldDisks({.nodes = 8,
                  .shards = 3,
                  .placement = {config(0, {0, 1, 2, 3}), config(1, {4, 6, 0, 1}),
                                config(2, {5, 7, 2, 3})}}) {}

  static ShardConfig config(std::uint32_t number, std::initializer_list<std::uint32_t> members) {
    ShardConfig made;
    made.set_shard(number);
    made.set_shard_count(3);
    made.set_version(1);
    for (const std::uint32_t member : members) made.add_members(member);
    return made;
  }
};

TEST_F(TwoWitnesses, ADiskThatIsFoundOutIsNotRefilledFromOnesThatAreAboutToBe) {
  std::map<std::size_t, sim::Disk::Image> images;
  for (std::size_t node = 0; node < 4; ++node) images[node] = disk(node).image();
  work();
  cut_power({0, 1, 2, 3, 4, 5, 6, 7});
  for (std::size_t node = 0; node < 4; ++node) disk(node).restore(images[node]);

  start({4, 6, 0, 1, 2, 3});
  site.run_for(2s);
  start({5, 7});

  EXPECT_FALSE(is_owned_within(20s));
}

}  // namespace
}  // namespace perdure::store::testing
