#include "tests/store/blobs_on_disk.h"
#include "tests/store/coordinated_site.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::IsSupersetOf;
using ::testing::Optional;

ShardConfig config_of(const std::vector<std::uint64_t>& members,
                      const std::vector<std::uint64_t>& spares, std::uint64_t version = 1) {
  ShardConfig config;
  config.set_shard_count(1);
  config.set_version(version);
  config.mutable_members()->Assign(members.begin(), members.end());
  config.mutable_spares()->Assign(spares.begin(), spares.end());
  return config;
}

/// Nodes 0 to 3 are the members, and 4 and 5 the spares.
class Spares : public Scenario {
 protected:
  Spares() : Scenario({.nodes = 7, .placement = {config_of({0, 1, 2, 3}, {4, 5})}}) {}

  void SetUp() override {
    Scenario::SetUp();
    ASSERT_TRUE(commits() && are_ready());
  }

  /// Until both are dormant and empty.
  [[nodiscard]] bool are_ready() {
    return site.run_until([&] {
      const auto node = site.owner_of(shard);
      return node && !status(*node).changing() && !status(*node).needs_spares() &&
             status(*node).unready_spares().empty();
    });
  }

  [[nodiscard]] bool goes_on_within(Duration limit) {
    site.run_for(limit);
    return site.owner_of(shard) && commits();
  }

  [[nodiscard]] bool change_to(const std::vector<std::uint64_t>& members,
                               const std::vector<std::uint64_t>& spares) {
    const std::size_t node = site.owner_of(shard).value();
    const std::uint64_t version = status(node).config().version();
    AdminRequest request;
    *request.add_propose() = config_of(members, spares, version);
    site.ask(node, request);
    return site.run_until([&] { return status(node).config().version() == version + 3; }) &&
           are_ready();
  }

  void separate(std::initializer_list<std::size_t> some,
                std::initializer_list<std::size_t> others) {
    for (const std::size_t one : some) {
      for (const std::size_t other : others) {
        cut(one, other);
        cut(other, one);
      }
    }
  }

  void vouch(std::initializer_list<std::size_t> nodes) {
    AdminRequest request;
    request.add_vouch(shard.value());
    for (const std::size_t node : nodes) site.ask(node, request);
  }

  bool holds_nothing(std::size_t node) { return site.node(node).store().status().empty(); }
};

class SparesWithRoom : public Spares {
 protected:
  static constexpr std::uint64_t disk_bytes = 2 << 20;

  SparesWithRoom() {
    for (std::size_t node = 0; node < 6; ++node) disk(node).set_size(disk_bytes);
  }

  void leave(std::size_t node, std::uint64_t bytes) {
    const std::uint64_t free_bytes = disk(node).space().value().free_bytes;
    ASSERT_TRUE(disk(node).create("ballast").value()->reserve(free_bytes - bytes));
  }
  std::uint64_t room() { return owner().store().room(shard).bytes; }
};

TEST_F(SparesWithRoom, StandInForAFullMemberAndOneThatIsAway) {
  for (const std::size_t full : {2, 0}) {
    cut_power({1});
    leave(full, 0);
    site.run_for(3s);
    EXPECT_GT(room(), disk_bytes / 2);
    EXPECT_TRUE(commits());

    ASSERT_TRUE(disk(full).remove("ballast"));
    start({1});
    EXPECT_TRUE(are_ready());
  }
}

TEST_F(SparesWithRoom, StandInForTwoFullMembers) {
  for (const std::size_t node : {1, 2}) leave(node, 0);
  site.run_for(1s);
  EXPECT_GT(room(), disk_bytes / 2);
  EXPECT_TRUE(commits());
}

TEST_F(SparesWithRoom, AreNotCalledIfTheyAreNearlyFullToo) {
  leave(5, disk_bytes / 3);
  site.run_for(1s);
  for (const std::size_t node : {1, 2}) leave(node, 0);
  site.run_for(5s);
  EXPECT_TRUE(holds_nothing(4) && holds_nothing(5));
}

TEST_F(Spares, AnOwnerOutlivesTwoOfItsFollowers) {
  cut_power({1, 2});

  EXPECT_TRUE(goes_on_within(900ms));
  EXPECT_THAT(site.owner_of(shard), Optional(0));
  EXPECT_EQ(owner().losses, 0);
}

TEST_F(Spares, AMemberSucceedsAnOwnerThatIsLostWithAFollower) {
  cut_power({0, 3});

  EXPECT_TRUE(goes_on_within(1s));
  EXPECT_THAT(site.owner_of(shard), Optional(1));
}

TEST_F(Spares, OrWithItsSuccessor) {
  cut_power({0, 1});

  EXPECT_TRUE(goes_on_within(1s));
}

TEST_F(Spares, StandInForFollowersWhoseDisksHang) {
  for (const std::size_t node : {1, 2}) site.machine(node).set_job_latency({1h, 1h});
  owner().append(shard, 20);

  EXPECT_TRUE(goes_on_within(7s));
  EXPECT_EQ(site.node(0).losses, 0);
}

TEST_F(Spares, AMemberSucceedsAnOwnerWhoseDiskHangsWithAFollowers) {
  for (const std::size_t node : {0, 1}) site.machine(node).set_job_latency({1h, 1h});
  owner().append(shard, 20);

  EXPECT_TRUE(goes_on_within(20s));
}

TEST_F(Spares, AnOwnerStaysWhileEveryDiskHangs) {
  for (std::size_t node = 0; node < 6; ++node) site.machine(node).set_job_latency({30s, 30s});
  owner().append(shard, 20);
  site.run_for(25s);
  for (std::size_t node = 0; node < 6; ++node) site.machine(node).set_job_latency({1ms, 1ms});

  EXPECT_TRUE(goes_on_within(10s));
  EXPECT_EQ(site.node(0).losses, 0);
}

TEST_F(Spares, AnOwnerWaitsForSparesThatCopySlowly) {
  for (std::uint64_t blob = 0; blob < 20; ++blob) owner().append_blob(shard, {blob, 100'000});
  ASSERT_TRUE(all_commits());
  for (const std::size_t spare : {4, 5}) site.machine(spare).set_disk_speed(300'000);

  cut_power({1, 2});

  EXPECT_TRUE(goes_on_within(12s));
  EXPECT_EQ(site.node(0).losses, 0);
}

/// Member 3 lacks 40 s of work for its disk. The parameter is the member that is then lost.
class SparesAndLaggard : public Spares, public ::testing::WithParamInterface<std::size_t> {
 protected:
  void leave_behind(std::initializer_list<std::size_t> slow) {
    for (const std::size_t node : slow) site.machine(node).set_disk_speed(1 << 20);
    for (std::uint64_t blob = 0; blob < 500; ++blob) owner().append_blob(shard, {blob, 100'000});
  }
};

TEST_P(SparesAndLaggard, StandInUntilItHasCaughtUp) {
  leave_behind({3});
  ASSERT_TRUE(all_commits(10s));

  cut_power({GetParam()});
  site.run_for(500ms);
  if (site.owner_of(shard)) owner().append(shard, 20);

  ASSERT_TRUE(goes_on_within(6s));
  for (int second = 0; second < 20; ++second) {
    site.run_for(1s);
    const std::size_t before = committed();
    owner().append(shard, 20);
    ASSERT_TRUE(site.run_until([&] { return committed() > before; }, 1s));
  }
  site.machine(3).set_disk_speed(100 << 20);
  EXPECT_TRUE(site.run_until([&] { return holds_nothing(4) && holds_nothing(5); }, 40s));
  EXPECT_TRUE(commits());
}

TEST_P(SparesAndLaggard, LetTheMissingMemberBeReplacedMeanwhile) {
  leave_behind({3});
  ASSERT_TRUE(all_commits(10s));
  cut_power({GetParam()});
  site.run_for(500ms);
  if (site.owner_of(shard)) owner().append(shard, 20);
  ASSERT_TRUE(goes_on_within(6s));

  const std::size_t node = site.owner_of(shard).value();
  const std::uint64_t version = status(node).config().version();
  AdminRequest request;
  *request.add_propose() = config_of({1 - GetParam(), 2, 3, 6}, {4, 5}, version);
  site.ask(node, request);
  site.run_for(5s);
  EXPECT_TRUE(commits());

  site.machine(3).set_disk_speed(100 << 20);
  EXPECT_TRUE(site.run_until([&] { return holds_nothing(4) && holds_nothing(5); }, 40s));
  EXPECT_THAT(status(node).config().members(), ElementsAre(1 - GetParam(), 2, 3, 6));
  EXPECT_TRUE(commits());
}

INSTANTIATE_TEST_SUITE_P(Each, SparesAndLaggard, ::testing::Values(0, 1));

// A site that is overloaded throughout must not add copies to its work.
TEST_F(SparesAndLaggard, AreNotCalledWhileNoMemberIsMissing) {
  leave_behind({2, 3});

  EXPECT_FALSE(site.run_until([&] { return status(0).needs_spares(); }, 20s));
}

// The slow member has all that the log names, so no commit waits for it.
TEST_F(Spares, StandInForAMemberThatOnlyCheckpointsWaitFor) {
  std::uint64_t blobs_made = 0;
  const auto put = [&](std::uint64_t bytes) {
    owner().append_blob(shard, {++blobs_made, bytes},
                        {.urgency = Urgency::background, .due = site.world.clock.now()});
  };
  for (int blob = 0; blob < 100; ++blob) put(1 << 20);
  ASSERT_TRUE(all_commits(10s));
  cut_power({2});
  site.machine(3).set_disk_speed(1 << 20);
  const std::size_t before = committed() - blobs_made;

  std::optional<Duration> called_at;
  for (Duration passed{}; passed < 30s; passed += 50ms) {
    put(128 << 10);
    site.run_for(50ms);
    if (!called_at && status(0).needs_spares()) called_at = passed;
    if (called_at && passed > *called_at + 1500ms) {
      ASSERT_GE(committed() + 20, before + blobs_made) << passed / 1ms << " ms";
    }
  }

  EXPECT_LT(called_at.value_or(30s), 8s);
}

/// Node 0 owns six shards, whose checkpoints have lost member 2 and wait for member 3.
class SparesOfManyShards : public Scenario {
 protected:
  static constexpr std::uint64_t shards = 6;

  SparesOfManyShards() : Scenario({.nodes = 6, .shards = shards, .placement = placement()}) {}

  static std::vector<ShardConfig> placement() {
    std::vector<ShardConfig> configs(shards, config_of({0, 1, 2, 3}, {4, 5}));
    for (std::uint64_t number = 0; number < shards; ++number) {
      configs[number].set_shard(number);
      configs[number].set_shard_count(shards);
    }
    return configs;
  }
  void put_to_each(std::uint64_t bytes) {
    for (std::uint64_t number = 0; number < shards; ++number) {
      owner().append_blob(ShardId{number}, {++blobs_made, bytes},
                          {.urgency = Urgency::background, .due = site.world.clock.now() - 5s});
    }
  }
  void hold_up() {
    put_to_each(4 << 20);
    site.run_for(5s);
    cut_power({2});
    site.machine(3).set_disk_speed(200 << 10);
    put_to_each(1 << 20);
  }
  auto count_calls() {
    return std::ranges::count_if(owner().store().status(), &ShardStatus::needs_spares);
  }

  std::uint64_t blobs_made = 0;
};

TEST_F(SparesOfManyShards, CopyOnlyAFewAtATimeForALaggard) {
  for (const std::size_t spare : {4, 5}) site.machine(spare).set_disk_speed(4 << 20);
  hold_up();

  ASSERT_TRUE(site.run_until([&] { return count_calls() > 0; }));
  site.run_for(1s);

  EXPECT_EQ(count_calls(), 2);
  EXPECT_TRUE(site.run_until([&] { return count_calls() > 2; }));
}

TEST_F(SparesOfManyShards, AreNotCalledForALaggardIfOneHasLittleRoom) {
  disk(5).set_size(20 << 20);
  hold_up();

  EXPECT_FALSE(site.run_until([&] { return count_calls() > 0; }, 10s));
}

TEST_F(Spares, WhatTheyHelpedToCommitOutlivesTheDisksOfBothMembers) {
  cut_power({2, 3});
  ASSERT_TRUE(goes_on_within(1s));

  cut_power({0, 1, 4, 5});
  for (const std::size_t node : {0, 1}) disk(node).restore({});
  site.start_stopped_nodes();

  EXPECT_TRUE(settles());
  EXPECT_EQ(owner().records_handed, committed());
}

TEST_F(Spares, OneIsNotEnough) {
  cut_power({2, 3, 5});
  const std::size_t before = committed();

  owner().append(shard);
  site.run_for(5s);

  EXPECT_EQ(committed(), before);
  EXPECT_TRUE(status(0).lacks_quorum());
}

TEST_F(Spares, NorIsOneMember) {
  cut_power({2, 3});
  ASSERT_TRUE(goes_on_within(1s));
  cut_power({1});
  const std::size_t before = committed();

  owner().append(shard);
  site.run_for(5s);

  EXPECT_EQ(committed(), before);
}

TEST_F(Spares, TheyDropAndEraseTheLogOnceTheMembersAreBack) {
  cut_power({2, 3});
  ASSERT_TRUE(goes_on_within(1s));
  owner().append_secret(shard);
  ASSERT_TRUE(all_commits());

  start({2, 3});

  EXPECT_TRUE(are_ready() && holds_nothing(4) && holds_nothing(5));
  owner().trim(shard, 0);
  EXPECT_TRUE(site.run_until([&] { return site.files_with_secret().empty(); }, 30s, 1s));
}

TEST_F(Spares, AnOldDiskIsNotProvenByTheTwoMembersThatWereAway) {
  const sim::Disk::Image old = disk(0).image();
  cut_power({2, 3});
  ASSERT_TRUE(goes_on_within(1s));
  cut_power({0, 1, 4, 5});
  disk(0).restore(old);

  start({0, 2, 3});
  EXPECT_FALSE(is_owned_within(10s));
  start({4});

  ASSERT_TRUE(is_owned_within(5s));
  EXPECT_EQ(owner().records_handed, committed());
}

TEST_F(Spares, ReleasedOnesStillSpeakForWhatTheyHelpedToCommit) {
  const sim::Disk::Image old[] = {disk(1).image(), disk(2).image()};
  cut_power({2, 3});
  ASSERT_TRUE(goes_on_within(1s));
  start({2});
  ASSERT_TRUE(are_ready());
  cut_power({0, 1, 2, 4, 5});
  disk(1).restore(old[0]);
  disk(2).restore(old[1]);

  start({1, 2, 3, 4, 5});
  EXPECT_FALSE(is_owned_within(10s));
  start({0});

  EXPECT_TRUE(settles());
}

TEST_F(Spares, ThreeMembersRestartOnTheWordOfOneThatCopiesNothing) {
  cut_power({0, 1, 2, 3, 4, 5});

  start({0, 1, 2, 5});

  EXPECT_TRUE(site.run_until([&] { return site.owner_of(shard) || !holds_nothing(5); }, 400ms));
  EXPECT_FALSE(site.run_until([&] { return !holds_nothing(5); }, 5s));
}

TEST_F(Spares, TwoRestartedMembersWaitForAnOperatorsWord) {
  cut_power({0, 1, 2, 3, 4, 5});
  start({0, 3, 4, 5});
  EXPECT_FALSE(is_owned_within(20s));
  EXPECT_TRUE(status(0).lacks_quorum() && holds_nothing(4));

  vouch({0, 3});

  ASSERT_TRUE(is_owned_within(1s));
  EXPECT_EQ(owner().records_handed, committed());
}

TEST_F(Spares, NobodyCanVouchForADiskThatWasEmptied) {
  cut_power({0, 1, 2, 3});
  disk(0).restore({});
  start({0, 3});
  site.run_for(1s);

  vouch({0, 3});

  EXPECT_FALSE(is_owned_within(20s));
}

TEST_F(Spares, WipedOnesGetTheirPlacesBackWithoutTheLog) {
  cut_power({4, 5});
  for (const std::size_t node : {4, 5}) disk(node).restore({});
  start({4, 5});
  EXPECT_FALSE(site.run_until([&] { return !commits() || !holds_nothing(4); }, 3s, 100ms));
  ASSERT_TRUE(are_ready());

  cut_power({0, 1});

  EXPECT_TRUE(goes_on_within(1s));
}

TEST_F(Spares, TheyCanBeTakenAwayAndOthersAdded) {
  ASSERT_TRUE(change_to({0, 1, 2, 3}, {}));
  ASSERT_TRUE(change_to({0, 1, 2, 3}, {5, 6}));

  cut_power({0, 2, 4});

  EXPECT_TRUE(goes_on_within(1s));
}

TEST_F(Spares, AnOwnerThatBecomesOneHandsTheShardOverAndIsReleased) {
  ASSERT_TRUE(change_to({1, 2, 3, 5}, {4, 0}));

  EXPECT_THAT(site.owner_of(shard), Optional(1));
  EXPECT_TRUE(status(1).inherited() && holds_nothing(0));
  cut_power({1, 2});
  EXPECT_TRUE(goes_on_within(1s));
}

/// Nodes 3 and 5 change places. Two nodes are lost once node 3 has so many steps of that.
struct SwappedSpare : Spares, ::testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(SwappedSpare, TheShardOutlivesTwoNodesAtEachStep) {
  const auto [steps, first, second] = GetParam();
  AdminRequest request;
  *request.add_propose() = config_of({0, 1, 2, 5}, {4, 3}, 1);
  site.machine(0).set_job_latency({20ms, 20ms});
  site.ask(0, request);
  ASSERT_TRUE(site.run_until([&] { return std::cmp_greater(status(3).config().version(), steps); },
                             5s, 20us));

  for (const int lost : {first, second}) site.machine(lost).cut_power();

  EXPECT_TRUE(goes_on_within(4s));
}

INSTANTIATE_TEST_SUITE_P(Spares, SwappedSpare,
                         ::testing::Combine(::testing::Range(1, 4), ::testing::Range(0, 2),
                                            ::testing::Range(2, 6)));

TEST_F(Spares, AMemberStaysAwakeUntilItsChangeToOneIsCommitted) {
  AdminRequest request;
  *request.add_propose() = config_of({0, 1, 2, 5}, {4, 3}, 1);
  for (const std::size_t node : {0, 3}) site.machine(node).set_job_latency({20ms, 20ms});
  site.ask(0, request);
  const auto is_joint = [&](int node) {
    return !holds_nothing(node) && status(node).config().joint();
  };
  ASSERT_TRUE(site.run_until([&] { return is_joint(1) && is_joint(2) && is_joint(5); }, 5s, 20us));
  for (const std::size_t node : {1, 2, 4, 5}) cut(0, node);
  ASSERT_TRUE(site.run_until([&] { return status(3).config().version() == 4; }));

  cut_power({0});

  EXPECT_TRUE(goes_on_within(4s));
}

TEST_F(Spares, ADormantOneWritesNothing) {
  site.run_for(5s);
  const sim::Disk::Image before = disk(4).image();

  for (int round = 0; round < 50; ++round) {
    owner().confirm(shard);
    owner().trim(shard, 5);
    ASSERT_TRUE(commits());
  }

  EXPECT_TRUE(disk(4).image() == before);
}

TEST(SparesCost, NothingAtARestartAndAHeartbeatASecondAfterwards) {
  const auto messages = [](const std::vector<std::uint64_t>& spares) {
    SimulatedSite site(1, {.nodes = 6, .placement = {config_of({0, 1, 2, 3}, spares)}});
    EXPECT_TRUE(site.create_shards());
    for (std::size_t node = 0; node < 6; ++node) site.machine(node).cut_power();
    const auto sent_in = [&](Duration duration) {
      const std::uint64_t before = site.world.fabric.messages_sent();
      site.start_stopped_nodes();
      site.run_for(duration);
      return static_cast<double>(site.world.fabric.messages_sent() - before);
    };
    return std::array{sent_in(1s), sent_in(4s), sent_in(10s) / 10};
  };

  const auto without = messages({});
  const auto with = messages({4, 5});

  EXPECT_NEAR(with[0], without[0], without[0] / 10);
  EXPECT_NEAR(with[2], without[2] + 4, 0.5);
}

struct SparesAndCoordinator : ::testing::Test {
  void TearDown() override { EXPECT_THAT(site.violations, IsEmpty()); }

  [[nodiscard]] bool comes_in_order() {
    return site.run_until([&] { return site.is_in_order(); }, 60s, 50ms);
  }
  ShardConfig config() { return site.survey().shards.at(0).config(); }

  CoordinatedSite site{1, {.nodes = 8, .shards = 8}, 5, {.repair = 5s, .calm = 2s}};
};

TEST_F(SparesAndCoordinator, ASiteGetsThemWithItsSixthRackAndPromotesThoseThatAreInUse) {
  ASSERT_TRUE(comes_in_order());
  EXPECT_THAT(config().spares(), ElementsAre());
  site.set_racks(8);
  site.run_for(60s);
  ASSERT_TRUE(comes_in_order());
  const ShardConfig before = config();

  site.control.available = false;
  for (const int lost : {0, 2}) site.machine(before.members(lost)).cut_power();
  site.run_for(2s);
  for (const coordinator::ShardView& shard : site.survey().shards) EXPECT_TRUE(shard.owner);
  site.control.available = true;
  site.run_for(30s);

  EXPECT_THAT(config().members(),
              IsSupersetOf({before.members(1), before.members(3), before.spares(0)}));
  for (const int lost : {0, 2}) EXPECT_FALSE(has_role(config(), NodeId{before.members(lost)}));
  site.start_stopped_nodes();
  EXPECT_TRUE(comes_in_order());
}

TEST(SparesInSixRacks, NoShardGivesOneUpWhenARackGetsItsReplicasBack) {
  CoordinatedSite site{1, {.nodes = 6, .shards = 12}, 6, {.repair = 3s, .calm = 10s}};
  const auto count_shards = [&](auto test) {
    return std::ranges::count_if(site.survey().shards, test, &coordinator::ShardView::config);
  };
  const auto lacks_spare = [](const ShardConfig& config) { return config.spares_size() < 2; };
  const auto has_node_5 = [](const ShardConfig& config) { return is_voter(config, NodeId{5}); };
  ASSERT_TRUE(site.run_until([&] { return site.is_in_order(); }, 60s, 50ms));
  const auto replicas = count_shards(has_node_5);
  site.machine(5).cut_power();
  ASSERT_TRUE(site.run_until([&] { return count_shards(has_node_5) == 0; }, 60s, 50ms));
  site.start_stopped_nodes();
  ASSERT_TRUE(site.run_until([&] { return count_shards(lacks_spare) == 0; }, 60s, 50ms));
  ASSERT_EQ(count_shards(has_node_5), 0);

  EXPECT_FALSE(site.run_until([&] { return count_shards(lacks_spare) > 0; }, 60s, 50ms));

  EXPECT_EQ(count_shards(has_node_5), replicas);
  EXPECT_TRUE(site.is_in_order());
  EXPECT_THAT(site.violations, IsEmpty());
}

TEST_F(SparesAndCoordinator, AShardOutlivesTwoLostDisksJustAfterItGetsThem) {
  ASSERT_TRUE(comes_in_order());
  site.set_racks(8);
  ASSERT_TRUE(site.run_until([&] { return config().next_spares_size() == 2; }, 60s, 2ms));
  ASSERT_TRUE(site.run_until([&] { return config().spares_size() == 2; }, 1s, 100us));
  const ShardConfig named = config();

  for (std::size_t node = 0; node < site.shape().nodes; ++node) {
    if (!takes_part(named, NodeId{node})) site.machine(node).cut_power();
  }
  site.run_for(20ms);
  for (const std::uint64_t node : {named.members(0), named.members(1)}) {
    site.machine(node).cut_power();
    site.machine(node).disk().restore({});
  }
  site.start_stopped_nodes();
  site.run_for(20s);

  EXPECT_TRUE(site.owner_of(ShardId{0}));
}

/// Node 3 is a member of shard 0, and a spare of a shard that has none of its fellows.
class MemberAndSpare : public Scenario {
 protected:
  explicit MemberAndSpare(const ShardConfig& second = config_of({4, 5, 6, 7}, {3, 8}))
      : Scenario({.nodes = 9, .shards = 2, .placement = placement(second)}) {}

  static std::vector<ShardConfig> placement(const ShardConfig& second) {
    std::vector configs{config_of({0, 1, 2, 3}, {}), second};
    for (ShardConfig& config : configs) config.set_shard_count(2);
    configs[1].set_shard(1);
    return configs;
  }

  void damage_log(std::size_t node) {
    for (const auto& [name, bytes] : disk(node).image()) {
      if (name.starts_with("log-")) disk(node).flip_bit(name, 8);
    }
  }
};

TEST_F(MemberAndSpare, ItKeepsADamagedLogsBlobsThoughItHearsFirstThatItIsASpare) {
  const BlobId blob{7, 1000};
  owner().append_blob(shard, blob);
  ASSERT_TRUE(all_commits() && settles());
  cut_power({0, 1, 2, 3});
  damage_log(3);

  start({3});
  site.run_for(30s);

  EXPECT_EQ(read_blob_on(disk(3), blob), content_of(blob));
}

TEST_F(MemberAndSpare, OneThatIsOnlyASpareErasesItsDamagedLogOnceTheSiteHasAnswered) {
  ASSERT_TRUE(settles());
  cut_power({8});
  damage_log(8);
  ASSERT_TRUE(disk(8).image().contains("last-log-0"));

  start({8});
  site.run_for(15s);

  EXPECT_FALSE(disk(8).image().contains("last-log-0"));
}

/// Node 3 is a member of both shards, which have no other node in common.
class MemberOfTwo : public MemberAndSpare {
 protected:
  MemberOfTwo() : MemberAndSpare(config_of({4, 5, 6, 3}, {})) {}

  void SetUp() override {
    MemberAndSpare::SetUp();
    owner().append_blob(shard, blob);
    ASSERT_TRUE(all_commits() && settles());
    cut_power({0, 1, 2, 3});
    damage_log(3);
  }

  /// A dropped blob can still be read until its space is used again.
  void write_to_the_other_shard() {
    constexpr ShardId other{1};
    for (std::uint64_t each = 100; each < 120; ++each) {
      site.node(site.owner_of(other).value()).append_blob(other, {each, 1000});
    }
    site.run_for(10s);
  }

  const BlobId blob{7, 1000};
};

TEST_F(MemberOfTwo, RefilledWithOneItKeepsTheBlobsOfTheOtherUntilItHearsOfIt) {
  start({3});
  site.run_for(11min);
  write_to_the_other_shard();

  ASSERT_EQ(site.node(3).store().status().size(), 1U);
  EXPECT_EQ(read_blob_on(disk(3), blob), content_of(blob));
  EXPECT_TRUE(disk(3).image().contains("last-log-0"));

  start({0, 1, 2});
  site.run_for(11min);

  EXPECT_EQ(read_blob_on(disk(3), blob), content_of(blob));
  EXPECT_FALSE(disk(3).image().contains("last-log-0"));
}

TEST_F(MemberOfTwo, ItKeepsThemThoughItReachesAFellowThatHasForgottenTheShardToo) {
  damage_log(2);

  start({2, 3});
  site.run_for(30s);
  write_to_the_other_shard();

  EXPECT_EQ(read_blob_on(disk(3), blob), content_of(blob));
}

}  // namespace
}  // namespace perdure::store::testing
