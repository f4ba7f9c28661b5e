// What an owner asks to have erased must leave every replica's files.
#include "base/local_blob_id.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;
using ::testing::StartsWith;

class Erasure : public Scenario {
 protected:
  Erasure() : Scenario({.nodes = 5, .shards = 2}) {}

  void SetUp() override {
    Scenario::SetUp();
    // It keeps the oldest file of the log in use.
    site.node(1).append_blob(ShardId{1}, {1, 500});
    owner().append_secret(shard);
    site.run_for(1s);
    ASSERT_THAT(site.files_with_secret(), SizeIs(8));
  }

  void TearDown() override {
    for (std::size_t node = 0; node < 5; ++node) cut_power({node});
    site.start_stopped_nodes();
    EXPECT_TRUE(site.run_until([&] { return site.owner_of(shard) && site.owner_of(ShardId{1}); }));
    Scenario::TearDown();
  }

  void damage_log() {
    cut_power({3});
    for (const auto& [name, bytes] : disk(3).image()) {
      if (name.starts_with("log-")) disk(3).flip_bit(name, 12);
    }
  }

  void replace_node_3() {
    AdminRequest request;
    ShardConfig& wanted = *request.add_propose() = site.config_of(shard);
    wanted.set_members(3, 4);
    site.ask(0, request);
  }

  [[nodiscard]] bool is_erased() {
    return site.run_until([&] { return site.files_with_secret().empty(); }, 15s, 100ms);
  }
};

TEST_F(Erasure, ReachesTheLogsAndBlobsOfEveryReplica) {
  owner().trim(shard, 0);
  EXPECT_TRUE(is_erased());
}

TEST_F(Erasure, ReachesALocalBlobThatNobodyHasClaimedSinceARestart) {
  const Hold hold = site.node(3).store().put_blob(shard, make_local_blob_id(),
                                                  std::make_shared<const std::string>(secret_text),
                                                  {.is_local = true}, [] {});
  site.run_for(1s);
  cut_power({3});
  site.start_stopped_nodes();
  site.run_for(5s);
  owner().trim(shard, 0);
  EXPECT_TRUE(is_erased());
}

TEST_F(Erasure, ReachesAReplicaThatWasAwayThoughItsOwnerHasSinceRestarted) {
  cut_power({3});
  owner().trim(shard, 0);
  site.run_for(10s);
  EXPECT_THAT(site.files_with_secret(), ::testing::Each(StartsWith("3/")));
  cut_power({0, 1, 2});
  start({0, 1, 2, 3});
  EXPECT_TRUE(is_erased());
}

TEST_F(Erasure, ReachesAnOldCopyOfADisk) {
  const sim::Disk::Image old = disk(3).image();
  owner().trim(shard, 0);
  ASSERT_TRUE(is_erased());
  cut_power({3});
  disk(3).restore(old);
  start({3});
  EXPECT_TRUE(is_erased());
}

TEST_F(Erasure, ReachesADamagedLog) {
  damage_log();
  start({3});
  owner().trim(shard, 0);
  EXPECT_TRUE(is_erased());
}

TEST_F(Erasure, ReachesADamagedLogWhoseNodeLeavesBeforeItHasCopiedAnything) {
  damage_log();
  site.machine(3).set_job_latency({1s, 1s});
  start({3});
  site.run_for(500ms);
  replace_node_3();
  site.run_for(5s);
  site.machine(3).set_job_latency({1ms, 1ms});

  owner().trim(shard, 0);

  EXPECT_TRUE(is_erased());
}

TEST_F(Erasure, IsDoneByAMemberWhenItLeaves) {
  replace_node_3();
  site.run_for(10s);
  EXPECT_THAT(site.files_with_secret(), ::testing::Each(::testing::Not(StartsWith("3/"))));
  EXPECT_THAT(site.files_with_secret(), ::testing::Contains(StartsWith("4/")));
}

TEST_F(Erasure, GoesOnAfterAPowerCutAtAnyWrite) {
  owner().trim(shard, 0);
  site.run_for(100ms);
  for (std::uint64_t changes = 0; changes < 30; ++changes) {
    site.machine(3).crash_during_io(changes, true);
    if (!site.run_until([&] { return !site.machine(3).running(); }, 3s)) cut_power({3});
    start({3});
  }
  EXPECT_TRUE(is_erased());
}

TEST_F(Erasure, IsDoneAgainAfterASyncThatFails) {
  owner().trim(shard, 0);
  // So that it is the blobs' file whose sync fails.
  site.run_for(1s);
  site.machine(2).disk().fail_syncs(3);
  site.run_for(10s);
  site.machine(2).disk().fail_syncs(0);
  site.run_for(5s);
  cut_power({2});
  EXPECT_THAT(site.files_with_secret(), IsEmpty());
}

TEST_F(Erasure, IsFinishedBeforeAPlannedStop) {
  owner().trim(shard, 0);
  ASSERT_TRUE(all_commits());
  AdminRequest request;
  request.set_quiesce(true);
  for (std::size_t node = 1; node < 5; ++node) site.ask(node, request);
  const std::optional<AdminReply>& reply = site.ask(0, request);
  site.run_for(10ms);
  for (std::size_t node = 0; node < 5; ++node) site.node(node).finish_quiescing();
  ASSERT_TRUE(site.run_until([&] { return reply.has_value(); }));
  EXPECT_THAT(site.files_with_secret(), IsEmpty());
}

}  // namespace
}  // namespace perdure::store::testing
