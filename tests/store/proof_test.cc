#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

using ::testing::HasSubstr;

class Proof : public Scenario {
 protected:
  /// Leaves records on nodes 0, 1 and 2 that node 3 lacks, and the whole site without power.
  void commit_without_node_3() {
    cut_power({3});
    ASSERT_TRUE(commits());
    cut_power({0, 1, 2});
  }
};

TEST_F(Proof, AWipedNodeLearnsItsShardsAndIsRefilled) {
  ASSERT_TRUE(commits());
  cut_power({1});
  disk(1).restore({});
  start({1});
  ASSERT_TRUE(settles());
  cut_power({0});
  ASSERT_TRUE(is_owned_within(1s));
  EXPECT_EQ(site.owner_of(shard), 1);
}

TEST_F(Proof, ASiteRestartsWithOneRackDarkAndTheOwnersDiskOld) {
  const sim::Disk::Image old = disk(0).image();
  commit_without_node_3();
  disk(0).restore(old);
  start({0, 3});
  EXPECT_FALSE(is_owned_within(3s));
  start({2});
  EXPECT_TRUE(is_owned_within(2s));
}

TEST_F(Proof, ASiteRestartsWithOneRackDarkAndOneDiskWiped) {
  commit_without_node_3();
  disk(0).restore({});
  start({0, 2, 3});
  EXPECT_TRUE(is_owned_within(2s));
}

TEST_F(Proof, TwoWipedDisksAndALaggardDoNotOutvoteTheData) {
  commit_without_node_3();
  disk(0).restore({});
  disk(1).restore({});
  start({0, 1, 3});
  EXPECT_FALSE(is_owned_within(10s));
  EXPECT_THAT(status(0).trouble(), HasSubstr("1 of the 2 other replicas"));

  // What they know of their emptiness outlasts a restart.
  cut_power({0, 1});
  start({0, 1});
  EXPECT_FALSE(is_owned_within(10s));
  start({2});
  EXPECT_TRUE(settles());
}

TEST_F(Proof, TwoHotCopiesAndALaggardDoNotOutvoteTheData) {
  const sim::Disk::Image first = disk(0).image();
  const sim::Disk::Image second = disk(1).image();
  commit_without_node_3();
  disk(0).restore(first);
  disk(1).restore(second);
  site.hot_copies = {0, 1};
  start({0, 1, 3});
  EXPECT_FALSE(is_owned_within(10s));

  start({2});
  EXPECT_TRUE(settles());
  EXPECT_FALSE(status(0).is_hot_copy());
}

TEST_F(Proof, ASiteOfHotCopiesWaitsForAnOperatorEvenAfterARestart) {
  commit_without_node_3();
  site.hot_copies = {0, 1, 2, 3};
  start({0, 1, 2, 3});
  EXPECT_FALSE(is_owned_within(10s));
  cut_power({0, 1, 2, 3});
  start({0, 1, 2, 3});
  EXPECT_FALSE(is_owned_within(10s));

  AdminRequest request;
  request.add_vouch(shard.value());
  for (const std::size_t node : {2, 3}) site.ask(node, request);

  EXPECT_TRUE(settles());
}

TEST_F(Proof, ARepeatedCreationDoesNotVouchForAWipedDisk) {
  commit_without_node_3();
  disk(0).restore({});
  disk(1).restore({});
  start({0, 1, 3});
  site.run_for(1s);
  EXPECT_FALSE(site.create_shards());
  EXPECT_FALSE(site.owner_of(shard));
}

TEST_F(Proof, AnOwnersWordAloneIsNotEnough) {
  cut_power({1, 2, 3});
  start({1});
  site.run_for(500ms);
  EXPECT_TRUE(site.node(0).owns(shard));
  EXPECT_FALSE(status(1).proven());
}

TEST_F(Proof, AnAcknowledgementFromALostDiskDoesNotCount) {
  // Node 2 gets the record only after node 1 has acknowledged it, lost it, and been proven.
  cut(0, 3);
  site.world.fabric.delay(site.machine(0).host(), site.machine(2).host(), 400ms);
  const sim::Disk::Image old = disk(1).image();
  owner().append(shard);
  site.run_for(20ms);
  cut(0, 1);
  cut(1, 0);
  cut_power({1});
  disk(1).restore(old);
  start({1});
  ASSERT_TRUE(site.run_until([&] { return site.is_proven(1); }, 100ms));

  site.run_for(500ms);

  EXPECT_EQ(committed(), 0);
}

class GrownShard : public Scenario {
 protected:
  GrownShard() : Scenario({.nodes = 3, .placement = {only_node_0()}}) {}

  static ShardConfig only_node_0() {
    ShardConfig config;
    config.set_shard_count(1);
    config.set_version(1);
    config.add_members(0);
    return config;
  }

  void change_members(std::initializer_list<std::uint64_t> members) {
    AdminRequest request;
    ShardConfig& wanted = *request.add_propose() = status(0).config();
    wanted.mutable_members()->Assign(members.begin(), members.end());
    site.ask(0, request);
    ASSERT_TRUE(site.run_until([&] {
      return std::ranges::equal(status(0).config().members(), members) && !status(0).changing();
    }));
  }

  /// Leaves node 0 without power, and with its disk from before those changes.
  void restore_from_before(std::initializer_list<std::initializer_list<std::uint64_t>> changes) {
    const sim::Disk::Image old = disk(0).image();
    for (const auto members : changes) change_members(members);
    ASSERT_TRUE(commits());
    site.run_for(1s);
    cut_power({0});
    disk(0).restore(old);
  }
};

TEST_F(GrownShard, ADiskFromWhenItHadOneMemberCatchesUp) {
  restore_from_before({{0, 1}, {0, 1, 2}});
  start({0});

  ASSERT_TRUE(settles());
  EXPECT_EQ(status(0).config().members_size(), 3);
}

TEST_F(GrownShard, SuchADiskWaitsForEveryNodeThatMayHaveJoined) {
  restore_from_before({{0, 2}});
  cut_power({1, 2});
  start({0});
  ASSERT_FALSE(is_owned_within(30s));
  EXPECT_THAT(status(0).trouble(), HasSubstr("node-1"));
  start({1});
  ASSERT_FALSE(is_owned_within(30s));
  EXPECT_THAT(status(0).trouble(), HasSubstr("node-2"));

  start({2});

  ASSERT_TRUE(settles());
  EXPECT_EQ(status(0).config().members_size(), 2);
}

TEST_F(GrownShard, SuchADiskWaitsForAMemberThatCannotYetReport) {
  restore_from_before({{0, 2}});
  cut_power({2});
  disk(2).fail_syncs(20);
  start({0, 2});

  ASSERT_TRUE(site.run_until([&] { return site.is_settled(); }, 60s));
  EXPECT_EQ(status(0).config().members_size(), 2);
}

TEST_F(GrownShard, ATombstoneShowsThatADiskIsFromAnEarlierTimeAlone) {
  restore_from_before({{0, 1}, {0}});
  start({0});

  EXPECT_FALSE(is_owned_within(30s));
  EXPECT_TRUE(status(0).lacks_quorum());
}

TEST_F(GrownShard, ASoundOnlyMemberGoesOnOnceAllHaveAnswered) {
  change_members({0, 1});
  change_members({0});
  cut_power({0, 1, 2});
  start({0, 1, 2});

  EXPECT_TRUE(is_owned_within(500ms));
}

TEST_F(GrownShard, AnOperatorCanDoWithoutTheNodesThatAreAway) {
  ASSERT_TRUE(commits());
  cut_power({0, 1, 2});
  start({0});
  ASSERT_FALSE(is_owned_within(5s));

  AdminRequest request;
  *request.add_accept_loss() = only_node_0();
  site.ask(0, request);

  EXPECT_TRUE(is_owned_within(1s));
}

}  // namespace
}  // namespace perdure::store::testing
