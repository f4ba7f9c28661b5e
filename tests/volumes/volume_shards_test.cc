#include <gmock/gmock.h>

#include "tests/volumes/site.h"

namespace perdure::volumes::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Optional;

void stop_writing(Site& site) {
  site.clients.write_percent = 0;
  site.world.clock.run_for(100ms);
}

TEST(VolumeShards, AServerStartsAfterAPowerCutWithOnlyThreeOfItsOwnNodes) {
  Site site(1);
  for (sim::Machine& node : site.nodes) node.cut_power();
  site.original.machine.cut_power();

  site.start_server(site.original);
  for (const std::size_t node : {2, 3, 4}) site.start_node(node);

  EXPECT_TRUE(site.await_replies(site.original, 10));
  EXPECT_EQ(site.clients.wrong_replies, 0);
}

TEST(VolumeShards, ANewOwnerDoesNotPassAServerOffAsQuiet) {
  Site site(1);
  site.clients.write_percent = 100;
  ASSERT_TRUE(site.await_replies(site.original, 5));
  stop_writing(site);
  const Reply before = site.probe();
  site.original.machine.cut_power();

  site.nodes[site.owner().value()].cut_power();

  const Reply after = site.probe();
  ASSERT_TRUE(after.has_last_commit());
  EXPECT_EQ(after.last_commit().number(), before.last_commit().number());
  EXPECT_LT(Duration(after.last_commit().age_ns()), 1s);
}

TEST(VolumeShards, AnIdleServerIsHeardUntilItsMachineDies) {
  Site site(1);
  stop_writing(site);
  site.world.clock.run_for(5s);
  const Reply::LastCommit idle = site.probe().last_commit();

  site.original.machine.cut_power();
  site.world.clock.run_for(3s);

  EXPECT_GT(Duration(idle.age_ns()), 4s);
  ASSERT_TRUE(idle.has_silence_ns());
  EXPECT_LT(Duration(idle.silence_ns()), 2s);
  const Reply::LastCommit dead = site.probe().last_commit();
  EXPECT_TRUE(!dead.has_silence_ns() || Duration(dead.silence_ns()) > 2s);
}

TEST(VolumeShards, WithTwoItWaitsAndNamesItsShard) {
  Site site(1);
  for (const std::size_t node : {1, 2}) site.nodes[node].cut_power();

  site.start_server(site.original);
  site.world.clock.run_for(10s);

  EXPECT_FALSE(site.original.has_started);
  EXPECT_THAT(site.original.waits_for, HasSubstr("shard 1 keeps the volume's position"));
  site.mend();
  EXPECT_TRUE(site.await_replies(site.original, 10));
}

TEST(VolumeShards, ACopyThatLacksAShownWriteIsRefusedAndTheOriginalServesOn) {
  Site site(1);
  site.twin.folder = site.original.folder;
  site.clients.write_percent = 100;
  ASSERT_TRUE(site.await_replies(site.original, 5));

  site.start_server(site.twin);

  ASSERT_TRUE(site.await_verdict(site.twin));
  EXPECT_THAT(site.twin.refusal, Optional(HasSubstr("old copy")));
  EXPECT_TRUE(site.await_replies(site.original, 10, 500ms));
}

TEST(VolumeShards, AWholeCopyTakesOverAndTheOriginalIsToldSo) {
  Site site(1);
  stop_writing(site);
  site.twin.folder = site.original.folder;

  site.start_server(site.twin);

  ASSERT_TRUE(site.await_replies(site.twin, 10));
  EXPECT_THAT(site.original.refusal, Optional(HasSubstr("another incarnation 2 has served")));
}

TEST(VolumeShards, AFolderThatIsAheadOfAllTheNodesIsRefusedUntilTheirOwnDisksReturn) {
  Site site(1);
  std::vector<sim::Disk::Image> other_disks;
  other_disks.reserve(node_count);
  for (sim::Machine& node : site.nodes) other_disks.push_back(node.disk().image());
  const auto restart_on_other_disks = [&] {
    for (std::size_t node = 0; node < node_count; ++node) {
      site.nodes[node].cut_power();
      sim::Disk& disk = site.nodes[node].disk();
      disk.restore(std::exchange(other_disks[node], disk.image()));
    }
    site.mend();
    site.start_server(site.original);
  };
  site.clients.write_percent = 100;
  ASSERT_TRUE(site.await_replies(site.original, 5));

  restart_on_other_disks();

  ASSERT_TRUE(site.await_verdict(site.original));
  EXPECT_THAT(site.original.refusal, Optional(HasSubstr("is ahead of the nodes' logs")));
  restart_on_other_disks();
  EXPECT_TRUE(site.await_replies(site.original, 10));
  EXPECT_EQ(site.clients.wrong_replies, 0);
}

TEST(VolumeShards, StartsThatWereNeverLoggedDoNotBarTheFolder) {
  Site site(1);
  site.world.fabric.isolate("original");
  for (int starts = 0; starts < 3; ++starts) site.start_server(site.original);

  site.mend();

  EXPECT_TRUE(site.await_replies(site.original, 10));
}

TEST(VolumeShards, RepliesGoOnWithinASecondOfTheOwnersLoss) {
  Site site(1);
  site.nodes[site.owner().value()].cut_power();

  EXPECT_TRUE(site.await_replies(site.original, 20, 1s));
}

TEST(VolumeShards, AServerFollowsItsShardToOtherNodesAndFindsItThereAtItsNextStart) {
  Site site(1);
  ASSERT_TRUE(site.replace_member(1, 5));
  ASSERT_TRUE(site.replace_member(2, 0));
  site.world.clock.run_for(2s);
  site.nodes[site.owner().value()].cut_power();
  EXPECT_TRUE(site.await_replies(site.original, 20, 2s));

  site.start_server(site.original);

  EXPECT_TRUE(site.await_replies(site.original, 10, 1s));
}

TEST(VolumeShards, AServerFindsItsShardThoughNoMemberThatItRemembersIsOne) {
  for (const bool is_dead : {false, true}) {
    Site site(1);
    site.original.last_members = {{NodeId{0}, {"node-0", 1}}, {NodeId{5}, {"node-5", 1}}};
    if (is_dead) site.nodes[0].cut_power();

    site.start_server(site.original);

    EXPECT_TRUE(site.await_replies(site.original, 10, 1s));
    EXPECT_EQ(site.original.last_members.size(), 4);
  }
}

TEST(VolumeShards, AServerThatIsCutOffFromTheOwnerGoesThroughAnotherMember) {
  for (const int ways : {1, 2, 3}) {
    Site site(1);
    const std::size_t owner = site.owner().value();
    if ((ways & 1) != 0) site.world.fabric.cut("original", site.nodes[owner].host());
    if ((ways & 2) != 0) site.world.fabric.cut(site.nodes[owner].host(), "original");

    EXPECT_TRUE(site.await_replies(site.original, 50, 3s));
    for (int step = 0; step < 50; ++step) ASSERT_TRUE(site.await_replies(site.original, 20, 500ms));
    site.start_server(site.original);
    EXPECT_TRUE(site.await_replies(site.original, 20, 2s));
    EXPECT_EQ(site.owner(), owner);

    site.mend();
    site.world.clock.run_for(6s);
    for (std::size_t other = 0; other < node_count; ++other) {
      if (other != owner) site.world.fabric.cut("original", site.nodes[other].host());
    }
    EXPECT_TRUE(site.await_replies(site.original, 20, 500ms)) << "it is still relayed";
    EXPECT_EQ(site.clients.wrong_replies, 0);
  }
}

TEST(VolumeShards, TheLogStaysShortAndATrimForgetsNoPosition) {
  Site site(1);
  site.twin.folder = site.original.folder;
  site.clients.write_percent = 100;
  ASSERT_TRUE(site.await_replies(site.original, 3000, 60s));
  site.original.machine.kill();
  EXPECT_LT(site.log_length(), 1100);

  for (sim::Machine& node : site.nodes) node.cut_power();
  site.mend();
  site.start_server(site.twin);

  ASSERT_TRUE(site.await_verdict(site.twin));
  EXPECT_FALSE(site.twin.has_started);
}

TEST(VolumeShards, ARetirementOutlastsAPowerCut) {
  Site site(1);
  site.start_retirement();
  ASSERT_TRUE(site.world.clock.run_until([&] { return site.clients.is_retired; }, 5s));
  for (sim::Machine& node : site.nodes) node.cut_power();
  site.mend();

  site.start_server(site.original);

  ASSERT_TRUE(site.await_verdict(site.original));
  EXPECT_THAT(site.original.refusal, Optional(HasSubstr("retired")));
}

void strike(Site& site) {
  sim::Chance& chance = site.world.chance;
  sim::Fabric& fabric = site.world.fabric;
  sim::Machine& node =
      site.nodes[chance.percent(50) ? site.owner().value_or(0) : chance.below(node_count)];
  sim::Machine& server = (chance.percent(70) ? site.original : site.twin).machine;
  switch (chance.below(9)) {
    case 0:
      return node.cut_power();
    case 1:
      if (node.running()) node.loop().pause(chance.between(1ms, 2s));
      return;
    case 2:
      if (server.running()) server.loop().pause(chance.between(1ms, 2s));
      return;
    case 3:
      return fabric.isolate(server.host());
    case 4:
      // The server is left with an owner that the others replace.
      for (const sim::Machine& other : site.nodes) {
        if (&other == &node) continue;
        fabric.cut(node.host(), other.host());
        fabric.cut(other.host(), server.host());
      }
      return;
    case 5:
      return fabric.delay(node.host(), server.host(), chance.between(1ms, 600ms));
    case 6:
      return fabric.delay(server.host(), node.host(), chance.between(1ms, 600ms));
    case 7:
      return site.start_server(site.original);
    default:
      return site.mend();
  }
}

void strike_some(Site& site, Duration span) {
  sim::Chance& chance = site.world.chance;
  for (std::uint64_t left = chance.below(3); left > 0; --left) strike(site);
  site.world.clock.run_for(chance.between({}, span));
}

struct Tally {
  std::uint64_t wrong_replies = 0;
  int copies_admitted = 0;
  int copies_refused = 0;
};

std::uint64_t seed_count() {
  const char* seeds = std::getenv("PERDURE_SIM_COPIES");
  return seeds != nullptr ? std::stoul(seeds) : 60;
}

/// A copy of any age starts beside its original amid faults. One of the two must serve in the end.
Tally start_copies_amid_faults(Defect defect) {
  Tally tally;
  for (std::uint64_t seed = 1; seed <= seed_count(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site site(seed, defect);
    sim::Chance& chance = site.world.chance;
    site.clients.write_percent = chance.percent(50) ? 0 : 10;
    strike_some(site, 1s);
    site.twin.folder = site.original.folder;
    strike_some(site, 100ms);
    site.start_server(site.twin);
    for (int turn = 0; turn < 4; ++turn) {
      strike_some(site, 1s);
      if (site.twin.has_started) site.clients.write_percent = 50;
    }
    site.mend();
    const std::uint64_t before = site.original.replies + site.twin.replies;
    EXPECT_TRUE(site.world.clock.run_until(
        [&] {
          return (site.twin.has_started || site.twin.refusal) &&
                 site.original.replies + site.twin.replies > before + 1000;
        },
        60s));
    EXPECT_NE(site.original.refusal.has_value(), site.twin.refusal.has_value());
    ++(site.twin.has_started ? tally.copies_admitted : tally.copies_refused);
    tally.wrong_replies += site.clients.wrong_replies;
    EXPECT_TRUE(defect != Defect::none || site.clients.wrong_replies == 0);
    if (defect != Defect::none && tally.wrong_replies > 0) break;
  }
  return tally;
}

TEST(VolumeShardsUnderRandomFaults, NoReplyLacksAWriteThatWasShown) {
  const Tally tally = start_copies_amid_faults(Defect::none);

  EXPECT_EQ(tally.wrong_replies, 0);
  EXPECT_GT(tally.copies_admitted, 5);
  EXPECT_GT(tally.copies_refused, 5);
}

TEST(VolumeShardsUnderRandomFaults, CatchADeposedServerThatReads) {
  EXPECT_GT(start_copies_amid_faults(Defect::reads_without_a_lease).wrong_replies, 0);
}

TEST(VolumeShardsUnderRandomFaults, CatchAServerThatRepliesBeforeTheCommit) {
  EXPECT_GT(start_copies_amid_faults(Defect::replies_before_the_commit).wrong_replies, 0);
}

TEST(VolumeShardsUnderRandomFaults, NoCallIsAnsweredThatFollowsTheReportOfARetirement) {
  for (std::uint64_t seed = 1; seed <= seed_count() / 2; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site site(seed);
    site.clients.write_percent = site.world.chance.percent(50) ? 0 : 10;
    strike_some(site, 1s);
    site.start_retirement();
    for (int turn = 0; turn < 3; ++turn) strike_some(site, 1s);
    site.mend();

    EXPECT_TRUE(site.world.clock.run_until([&] { return site.clients.is_retired; }, 30s));
    site.world.clock.run_for(2s);
    EXPECT_EQ(site.clients.retired_replies, 0);
  }
}

}  // namespace
}  // namespace perdure::volumes::testing
