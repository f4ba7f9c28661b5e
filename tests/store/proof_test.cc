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
};

TEST_F(GrownShard, ADiskFromWhenItHadOneMemberCatchesUp) {
  const sim::Disk::Image old = disk(0).image();
  for (const int newcomer : {1, 2}) {
    AdminRequest request;
    (*request.add_propose() = status(0).config()).add_members(newcomer);
    site.ask(0, request);
    ASSERT_TRUE(site.run_until([&] {
      return status(0).config().members_size() == newcomer + 1 && !status(0).changing();
    }));
  }
  ASSERT_TRUE(commits());
  cut_power({0});
  disk(0).restore(old);
  start({0});

  ASSERT_TRUE(settles());
  EXPECT_EQ(status(0).config().members_size(), 3);
}

}  // namespace
}  // namespace perdure::store::testing
