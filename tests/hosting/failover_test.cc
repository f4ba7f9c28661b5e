#include <gmock/gmock.h>

#include "io/folder_bytes.h"
#include "store/timing.h"
#include "tests/hosting/site.h"
#include "volumes/layout.h"

namespace perdure::hosting::testing {
namespace {

using kit::sqlite::Database;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Optional;
using volumes::CopyState;
using volumes::Request;

void fill(sim::Disk& disk) {
  ASSERT_TRUE(disk.create("filler").value()->write(0, std::string(disk.space()->free_bytes, 'x')));
}

struct ReplicatedVolumes : ::testing::Test {
  void TearDown() override { EXPECT_EQ(site.wrong_replies(), 0); }

  /// The longest time in the next 3 s for which volume 0 answers nothing.
  Duration longest_pause() {
    Duration longest{};
    std::ignore = site.await(
        [&] {
          longest = std::max(longest, site.world.clock.now() - site.clients[0].replied_at);
          return false;
        },
        3s);
    return longest;
  }

  /// Until the log has been trimmed past any member that is away.
  void write_much() {
    site.set_writes(100, 20'000);
    site.run_for(3s);
    site.set_writes(50);
  }

  /// Node 1 owns the shard, and node 2 is next in line.
  Site site{1};
};

TEST_F(ReplicatedVolumes, AfterTheOwnersSilenceItsLeasesHaveEndedAlready) {
  site.nodes[1].cut_power();

  EXPECT_LT(longest_pause(), liveness::silence_ticks * liveness::tick_length + volumes::lease / 2);
  EXPECT_THAT(site.owner(), Optional(2));
}

TEST_F(ReplicatedVolumes, ASuccessorWaitsOneLeaseIfItsVotersHaveJustStarted) {
  for (sim::Machine& node : site.nodes) node.cut_power();
  site.mend();

  const Duration pause = longest_pause();

  EXPECT_GE(pause, volumes::lease);
  EXPECT_LT(pause, volumes::lease * 3 / 2);
}

TEST_F(ReplicatedVolumes, AnHeirWaitsForNoLease) {
  site.hand_over(3);

  EXPECT_LT(longest_pause(), volumes::lease / 2);
  EXPECT_THAT(site.owner(), Optional(3));
}

TEST_F(ReplicatedVolumes, ThreeMembersServeAfterAPowerCutWithoutTheOwnersDisk) {
  site.set_writes(100, 400'000);
  site.run_for(1s);
  for (sim::Machine& node : site.nodes) node.cut_power();
  site.set_writes(50);

  for (const std::size_t node : {2, 3, 4}) site.start_node(node);

  EXPECT_TRUE(site.await_replies());
}

TEST_F(ReplicatedVolumes, AServerThatCrashesIsStartedAgainAtOnce) {
  site.crash_server(1, 0);

  EXPECT_LT(longest_pause(), volumes::lease / 2);
  EXPECT_EQ(site.describe(0).last_ending(), "crashed");
}

TEST_F(ReplicatedVolumes, OneThatHangsIsReplaced) {
  site.server_on(1, 0)->freeze(1h);

  EXPECT_TRUE(site.await_replies());
  EXPECT_THAT(site.describe(0).last_ending(), HasSubstr("without a word"));
}

TEST_F(ReplicatedVolumes, OneThatKeepsCrashingMovesToAnotherMember) {
  site.starts_fail_on = 1;
  site.crash_server(1, 0);
  site.run_for(4s);

  EXPECT_THAT(site.owner(), Optional(2));
  EXPECT_TRUE(site.await_replies());
  EXPECT_THAT(site.status().failing(), ElementsAre(1));
}

TEST_F(ReplicatedVolumes, OneThatCannotFlushMovesToAMemberThatCan) {
  const auto writes = [&] { return site.clients[0].shown.rbegin()->first; };
  site.server_on(1, 0)->stall_disk();
  site.run_for(9s);
  EXPECT_THAT(site.owner(), Optional(1));
  const std::int64_t before = writes();

  EXPECT_TRUE(site.await([&] { return writes() > before; }, 5s));

  EXPECT_THAT(site.owner(), Optional(2));
  const std::uint64_t ballot = site.status().ballot();
  site.run_for(15s);
  EXPECT_EQ(site.status().ballot(), ballot);
}

TEST_F(ReplicatedVolumes, OneWhoseFlushWaitsForACommitStaysWhereItIs) {
  const std::uint64_t ballot = site.status().ballot();
  site.are_blobs_stuck = true;
  site.set_writes(100);
  ASSERT_TRUE(site.await_replies());

  site.set_writes(100, 1 << 20);
  site.run_for(30s);

  const volumes::VolumeStatus status = site.describe(0);
  EXPECT_EQ(site.status().ballot(), ballot);
  EXPECT_LT(status.copies().at(1).flushed(), status.copies().at(2).flushed());
}

TEST_F(ReplicatedVolumes, AMemberIsFailingForAsLongAsItsCopyCannotBeOpened) {
  site.block_copy(3, 0);
  site.mend();
  site.run_for(10s);
  EXPECT_THAT(site.status().failing(), ElementsAre(3));

  std::filesystem::remove(site.folder_of(3, 0));

  EXPECT_TRUE(site.await([&] { return site.status().failing().empty(); }));
}

TEST_F(ReplicatedVolumes, OneThatCanStartNowhereStopsMovingAndIsTriedSeldom) {
  site.starts_fail = true;
  site.crash_server(1, 0);
  site.run_for(15s);
  EXPECT_LT(std::exchange(site.launches, 0), 4 * 20);
  const std::uint64_t ballot = site.status().ballot();
  site.run_for(1min);

  EXPECT_LT(site.launches, 30);
  EXPECT_EQ(site.status().ballot(), ballot);
  EXPECT_THAT(site.describe(0).trouble(), HasSubstr("could not be started"));
  site.starts_fail = false;
  EXPECT_TRUE(site.await_replies());
}

TEST_F(ReplicatedVolumes, CreatingAVolumeAgainChangesNothing) {
  site.ask(Request::CREATE, 0, true);

  EXPECT_TRUE(site.await_replies());
  EXPECT_EQ(site.launches, volume_count);
}

TEST_F(ReplicatedVolumes, AStoppedServerStaysSoThroughAFailoverUntilItIsStarted) {
  site.ask(Request::CONFIGURE, 0, true);
  EXPECT_EQ(site.server_on(1, 0), nullptr);
  site.clients[0].expect_silence = true;
  site.nodes[1].cut_power();
  site.run_for(5s);

  site.clients[0].expect_silence = false;
  site.ask(Request::CONFIGURE, 0, false);
  EXPECT_TRUE(site.await_replies());
}

TEST_F(ReplicatedVolumes, ARetiredVolumeIsSilentAndItsCopiesAreSetAside) {
  ASSERT_TRUE(site.ask(Request::RETIRE, 0).is_done());
  site.clients[0].expect_silence = true;

  EXPECT_TRUE(site.ask(Request::CREATE, 0).is_retired());
  site.run_for(2s);
  for (const std::size_t node : {1, 2, 3, 4}) {
    const Path copy = site.folder_of(node, 0);
    EXPECT_FALSE(exists(copy));
    EXPECT_TRUE(exists(copy.parent_path() / "retired" / ("0-" + copy.filename().string())));
  }
}

TEST_F(ReplicatedVolumes, TheLogOfIdleVolumesShrinksToASummary) {
  write_much();
  site.set_writes(0);
  site.run_for(3s);

  EXPECT_LT(site.log_bytes(), 200);
}

TEST_F(ReplicatedVolumes, AMemberThatIsBrieflyAwayCatchesUpFromTheLog) {
  site.nodes[4].cut_power();
  site.run_for(3s);
  site.mend();

  EXPECT_TRUE(site.await([&] {
    const CopyState::Phase phase = site.describe(0).copies().at(4).phase();
    EXPECT_NE(phase, CopyState::SEEDING);
    return phase == CopyState::WHOLE;
  }));
}

TEST_F(ReplicatedVolumes, OneThatIsLongAwayHoldsUpNoTrimAndIsSeeded) {
  site.nodes[4].cut_power();
  write_much();
  EXPECT_LT(site.log_bytes(), limits.untrimmed_bytes_max / 2);

  site.mend();
  ASSERT_TRUE(site.await_copies());
  site.hand_over(4);

  EXPECT_TRUE(site.await([&] { return site.owner() == 4; }) && site.await_replies());
}

TEST_F(ReplicatedVolumes, OnlyAShardsFirstOwnerVouchesThatANameIsNew) {
  const auto is_new = [&](const std::string& name) {
    Request request;
    request.set_kind(Request::FIND);
    request.mutable_settings()->set_name(name);
    return site.ask(request, 0).listing().is_new_name();
  };
  EXPECT_TRUE(is_new("new"));
  EXPECT_FALSE(is_new("0"));

  site.nodes[site.owner().value()].cut_power();

  EXPECT_FALSE(is_new("new"));
}

TEST_F(ReplicatedVolumes, NoCopyPassesForWholeAfterARecordThatCannotBeRead) {
  site.set_writes(0);
  site.run_for(2s);

  site.append("\xff");
  site.run_for(2s);

  const CopyState copy = site.describe(0).copies().at(4);
  EXPECT_EQ(copy.phase(), CopyState::FAILED);
  EXPECT_THAT(copy.trouble(), HasSubstr("is damaged"));
}

TEST_F(ReplicatedVolumes, OneThatIsOnlySlowIsNotSeededThoughATrimPassesALargeRecord) {
  ASSERT_TRUE(site.await_copies());
  site.nodes[4].loop().delay_worker("apply", 4s);
  site.set_writes(100);
  for (int times = 0; times < 600; ++times) {
    site.clients[0].write_bytes_max = times % 150 == 60 ? 200'000 : 100;
    site.run_for(50ms);
    ASSERT_FALSE(exists(site.folder_of(4, 0) / "copy-unsound"));
  }
  site.nodes[4].loop().delay_worker("apply", {});
  EXPECT_TRUE(site.await_copies());
}

TEST_F(ReplicatedVolumes, OneThatIsOnlySlowIsNotSeededThoughATrimPassesIt) {
  site.nodes[4].set_job_latency({2s, 2s});
  site.set_writes(100, 1000);
  const auto trouble = [&] { return site.describe(0).copies().at(4).trouble(); };
  ASSERT_TRUE(site.await([&] { return trouble() == "it is behind the log"; }));

  for (int times = 0; times < 200; ++times) {
    site.run_for(100ms);
    ASSERT_FALSE(exists(site.folder_of(4, 0) / "copy-unsound"));
  }
  site.nodes[4].set_job_latency({100us, 1ms});
  ASSERT_TRUE(site.await_copies());
  site.hand_over(4);
  EXPECT_TRUE(site.await([&] { return site.owner() == 4; }) && site.await_replies());
}

TEST_F(ReplicatedVolumes, WritesWaitWhileTooFewCopiesCanTakeThemButNotThoseOfAQuietVolume) {
  for (const std::size_t node : {3, 4}) {
    site.lose_copies(node);
    ASSERT_TRUE(replace_file(site.folder_of(node, 0).parent_path(), "in the way"));
    site.mend();
    site.run_for(2s);
  }
  site.clients[0].write_bytes_max = 50'000;
  site.clients[1].write_percent = 10;
  site.run_for(10s);

  EXPECT_LT(site.log_bytes(), limits.untrimmed_bytes_max * 5 / 4);
  EXPECT_GT(site.world.clock.now() - site.clients[0].replied_at, 5s);
  EXPECT_LT(site.world.clock.now() - site.clients[1].replied_at, 1s);
  EXPECT_THAT(site.status().lacking_copies(), ElementsAre(3, 4));
  std::filesystem::remove(site.folder_of(3, 0).parent_path());
  EXPECT_TRUE(site.await_replies(100));
}

TEST_F(ReplicatedVolumes, WritesThatWaitDoNotKeepTheirServerFromTheFlushThatATrimNeeds) {
  site.nodes[4].cut_power();
  site.set_writes(100, 600'000);

  EXPECT_TRUE(site.await_replies(50));
}

TEST_F(ReplicatedVolumes, AServerHearsThatTheDisksAreFullAndItsLargeRecordsDoNotBlockIt) {
  const auto writes = [&] { return site.clients[0].shown.rbegin()->first; };

  for (sim::Machine& node : site.nodes) fill(node.disk());
  site.set_writes(100, 400'000);
  site.run_for(2s);

  const std::int64_t before = writes();
  EXPECT_TRUE(site.await_replies(50));
  EXPECT_EQ(writes(), before);
  for (sim::Machine& node : site.nodes) ASSERT_TRUE(node.disk().remove("filler"));
  EXPECT_TRUE(site.await([&] { return writes() > before; }));
}

TEST_F(ReplicatedVolumes, OneFullDiskFailsNoWriteWhileAnotherMemberIsRefilled) {
  site.wipe(3);
  // Its proof needs the word of two others.
  site.start_node(3);
  site.world.fabric.cut("node-3", "node-2");
  site.world.fabric.cut("node-3", "node-4");
  site.run_for(1s);
  fill(site.nodes[4].disk());
  site.run_for(1s);

  const std::int64_t before = site.clients[0].shown.rbegin()->first;
  EXPECT_TRUE(site.await([&] { return site.clients[0].shown.rbegin()->first > before; }, 3s));
}

TEST_F(ReplicatedVolumes, OneFullDiskFailsNoWriteUntilAnotherMemberHasBeenAwayForLong) {
  site.nodes[3].cut_power();
  fill(site.nodes[4].disk());
  const auto is_told_full = [&] { return site.server_on(1, 0)->is_told_full(); };

  EXPECT_FALSE(site.await(is_told_full, 100s));
  EXPECT_TRUE(site.await(is_told_full, 30s));
}

TEST_F(ReplicatedVolumes, TheirOwnerSaysWhatTheirCopiesTake) {
  write_much();
  site.set_writes(0);
  const auto is_near = [&] {
    std::uint64_t bytes = 0;
    for (std::size_t volume = 0; volume < volume_count; ++volume)
      bytes += io::bytes_in(site.folder_of(1, volume)).value();
    return bytes > 0 && site.status().copy_bytes() == bytes;
  };
  EXPECT_TRUE(site.await(is_near, 15s));
}

// With a full disk it hears of the new owner's commits, and takes none of its entries.
TEST_F(ReplicatedVolumes, AFormerOwnerDoesNotTakeItsStaleTailForCommitted) {
  site.world.fabric.cut("node-1", "node-2");
  site.world.fabric.cut("node-1", "node-3");
  site.world.fabric.cut("node-1", "node-4");
  site.run_for(2s);
  fill(site.nodes[1].disk());
  site.run_for(200ms);
  site.mend();
  // So it knows that the others have room before their entries come.
  site.world.fabric.delay("node-2", "node-1", 100ms);
  site.run_for(3s);
  site.look_at_copies();

  ASSERT_TRUE(site.nodes[1].disk().remove("filler"));
  EXPECT_TRUE(site.await_copies() && site.await_replies());
  EXPECT_EQ(site.uncommitted_copies(), 0);
}

TEST_F(ReplicatedVolumes, AMemberLeavesOnlyOnceTheNewcomerIsWholeAndThenErasesItsCopies) {
  write_much();
  const Path obstacle = site.folder_of(5, 0).parent_path();
  ASSERT_TRUE(replace_file(obstacle, "in the way"));

  site.replace_member(4, 5);
  site.run_for(10s);
  EXPECT_TRUE(site.is_member(4));
  std::filesystem::remove(obstacle);

  ASSERT_TRUE(site.await([&] { return !site.is_member(4); }));
  EXPECT_EQ(site.describe(0).copies().at(5).phase(), CopyState::WHOLE);
  EXPECT_TRUE(site.await([&] { return is_empty(site.folder_of(4, 0).parent_path()); }));
}

TEST_F(ReplicatedVolumes, AMemberWithoutCopiesStandsLastAndIsNoHeir) {
  site.lose_copies(2);
  ASSERT_TRUE(replace_file(site.folder_of(2, 0).parent_path(), "in the way"));
  site.mend();
  site.run_for(3s);

  site.hand_over(2);
  site.run_for(1s);
  EXPECT_EQ(site.launches, volume_count);
  site.nodes[1].cut_power();

  ASSERT_TRUE(site.await([&] { return site.owner().has_value(); }));
  EXPECT_THAT(site.owner(), Optional(3));
}

TEST_F(ReplicatedVolumes, AnOwnerWhoseCopyCannotServeHandsTheShardOn) {
  write_much();
  for (sim::Machine& node : site.nodes) node.cut_power();
  site.lose_copies(1);
  ASSERT_TRUE(replace_file(site.folder_of(1, 0).parent_path(), "in the way"));
  site.mend();

  EXPECT_TRUE(site.await_replies());
  EXPECT_NE(site.owner(), 1);
}

TEST_F(ReplicatedVolumes, AServerThatHangsAgainAfterServingIsRestartedAsSoon) {
  for (int hangs = 0; hangs < 3; ++hangs) {
    const std::size_t launches = site.launches;

    site.server_on(1, 0)->freeze(1h);

    EXPECT_TRUE(site.await([&] { return site.launches > launches; }, 8s));
    site.run_for(15s);
  }
}

TEST_F(ReplicatedVolumes, ARottenCopyIsSeededAgain) {
  write_much();
  for (sim::Machine& node : site.nodes) node.cut_power();
  site.rot_copy(1, 0);
  site.mend();

  EXPECT_TRUE(site.await_replies() && site.await_copies());
}

TEST_F(ReplicatedVolumes, TheOddCopyIsSeededAgainThoughItServes) {
  const auto has_stray_table = [&] {
    const auto database =
        Database::open(kit::sqlite::database_file(site.folder_of(1, 0)), Database::Mode::read_only);
    return !database || (*database)->has_table("stray");
  };
  site.run_for(2s);
  for (sim::Machine& node : site.nodes) node.cut_power();
  Database::open(kit::sqlite::database_file(site.folder_of(1, 0)), Database::Mode::read_write)
      .value()
      ->script("CREATE TABLE stray (one INTEGER PRIMARY KEY); INSERT INTO stray VALUES (1)");
  site.mend();
  ASSERT_TRUE(site.await_replies() && site.await_copies() && site.owner() == 1);
  ASSERT_TRUE(has_stray_table());

  site.ask(Request::COMPARE, 0);
  site.run_for(10s);

  EXPECT_TRUE(site.await_replies() && site.await_copies());
  EXPECT_FALSE(has_stray_table());
}

TEST_F(ReplicatedVolumes, AfterAnAcceptedLossNothingServesAndNoCopyIsErased) {
  for (const std::size_t node : {1, 2, 3}) site.nodes[node].cut_power();
  for (Clients& clients : site.clients) clients.expect_silence = true;
  site.run_for(2s);

  site.accept_loss(4);
  site.run_for(2s);
  site.mend();
  site.run_for(5s);

  EXPECT_THAT(site.describe(0).trouble(), HasSubstr("perdure server rebind 0"));
  for (const std::size_t node : {1, 2, 3, 4}) EXPECT_TRUE(exists(site.folder_of(node, 0)));
}

TEST_F(ReplicatedVolumes, TheLongBatchesOfABacklogDoNotWaitAmongBlobs) {
  site.are_blobs_stuck = true;
  site.set_writes(100, 800);
  site.clients[0].statements = 512;
  EXPECT_TRUE(site.await_replies(50));

  site.set_writes(100, 1 << 20);
  site.clients[0].statements = 1;
  EXPECT_FALSE(site.await_replies(50)) << "large writes are to go as blobs";
}

struct LargeWrites : ReplicatedVolumes {
  LargeWrites() {
    site.clients[1].write_percent = 20;
    site.clients[1].write_bytes_max = 1 << 20;
  }
};

TEST_F(LargeWrites, HoldUpNoOtherServer) { EXPECT_LT(longest_pause() / 1ms, 100); }

TEST_F(LargeWrites, NorIfTheirBlobsCannotReachOneMember) {
  site.hosts_with_stuck_blobs = {site.nodes[2].host()};
  EXPECT_LT(longest_pause() / 1ms, 100);
}

TEST_F(LargeWrites, NorTwo) {
  site.hosts_with_stuck_blobs = {site.nodes[2].host(), site.nodes[3].host()};
  EXPECT_LT(longest_pause() / 1ms, 100);
}

TEST_F(LargeWrites, NorABusyOneWhileTheyFillTheLog) {
  site.clients[0].write_percent = 100;
  site.clients[0].write_bytes_max = 4000;
  site.nodes[4].set_job_latency({2s, 2s});
  EXPECT_LT(longest_pause() / 1ms, 100);
}

TEST_F(ReplicatedVolumes, AfterAnAcceptedLossTheLogWaitsForALastCopyOnAnotherNode) {
  site.set_writes(100);
  const auto flushed = [&] {
    return kit::copies::Copy::inspect(site.folder_of(2, 0)).value().flushed.index;
  };
  const auto logged = [&] { return site.describe(0).volume().replication().last().index(); };
  ASSERT_TRUE(site.await_replies());
  site.nodes[2].cut_power();
  ASSERT_TRUE(site.await_replies());
  for (Clients& clients : site.clients) clients.expect_silence = true;
  for (const std::size_t node : {1, 3, 4}) site.lose_copies(node);
  site.start_node(4);
  site.run_for(2s);

  site.accept_loss(4);
  ASSERT_TRUE(site.await([&] { return site.owner() == 4; }));
  const std::size_t kept = site.log_bytes();
  site.run_for(10s);

  ASSERT_LT(flushed(), logged());
  EXPECT_GE(site.log_bytes(), kept);
}

}  // namespace
}  // namespace perdure::hosting::testing
