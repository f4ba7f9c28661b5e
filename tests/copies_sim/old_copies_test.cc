#include <gmock/gmock.h>

#include "calls/protocol.h"
#include "tests/copies_sim/faults.h"
#include "tests/copies_sim/site.h"

namespace perdure::copies_sim {
namespace {

using ::testing::HasSubstr;

enum class Verdict { refused, admitted, lost_a_write };

/// Swaps the ledger's disk for a copy of a few milliseconds before, amid faults.
Verdict swap_amid_faults(std::uint64_t seed, bool logs_positions) {
  Site site(seed, logs_positions);
  sim::Chance& chance = site.world.chance;
  strike_some(site, chance.percent(50) ? 20ms : 1500ms);
  const sim::Disk::Image copy = site.ledger.disk().image();
  strike_some(site, 30ms);
  site.stop_ledger();
  const sim::Disk::Image original = site.ledger.disk().image();
  site.ledger.disk().restore(copy);
  strike_some(site, 2ms);
  site.start_ledger();
  site.world.clock.run_until([&] { return site.fate.is_admitted; }, chance.between({}, 3s));
  // Stopped at once, it repeats no lost write, which would hide that the write was lost.
  const bool is_admitted_early = site.fate.is_admitted;
  if (is_admitted_early) site.stop_ledger();
  site.mend();
  EXPECT_TRUE(site.await_verdict()) << site.fate.waits_for;
  const bool is_admitted = site.fate.is_admitted;
  if (!is_admitted) {
    site.stop_ledger();
    site.ledger.disk().restore(original);
    site.start_ledger();
    EXPECT_TRUE(site.await_exposed(5)) << "the right disk does not serve";
  }
  const std::set<std::string> accounts = site.read_accounts();
  site.world.clock.run_for(5s);
  if (!std::ranges::includes(accounts, site.load.exposed)) return Verdict::lost_a_write;
  return is_admitted ? Verdict::admitted : Verdict::refused;
}

std::map<Verdict, int> count_verdicts(std::uint64_t seeds, bool logs_positions) {
  std::map<Verdict, int> counts;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const Verdict verdict = swap_amid_faults(seed, logs_positions);
    EXPECT_FALSE(logs_positions && verdict == Verdict::lost_a_write);
    ++counts[verdict];
  }
  return counts;
}

TEST(OldCopies, NoCopyIsAdmittedThatLacksAWriteWhichIsEverExposed) {
  const char* seeds = std::getenv("PERDURE_SIM_COPIES");
  auto counts = count_verdicts(seeds != nullptr ? std::stoul(seeds) : 150, true);

  EXPECT_GT(counts[Verdict::refused], 0);
  EXPECT_GT(counts[Verdict::admitted], 0);
}

TEST(OldCopies, WithoutTheShardTheSameSeedsLoseWrites) {
  EXPECT_GT(count_verdicts(10, false)[Verdict::lost_a_write], 0);
}

/// Stops the ledger at rest, and gives it a copy that lacks the last few writes.
void put_back_a_fresh_copy(Site& site) {
  const sim::Disk::Image copy = site.ledger.disk().image();
  ASSERT_TRUE(site.await_exposed(4));
  site.load.shards = 0;
  site.world.clock.run_for(100ms);
  site.stop_ledger();
  site.ledger.disk().restore(copy);
}

TEST(OldCopies, ACopyWaitsForAThirdRestartedReplicaAndIsThenRefused) {
  Site site(1);
  put_back_a_fresh_copy(site);
  for (sim::Machine& node : site.nodes) node.cut_power();
  site.start_node(1);
  site.start_node(2);
  site.start_ledger();
  ASSERT_FALSE(site.await_verdict());

  for (const std::size_t node : {3, 4}) site.start_node(node);

  ASSERT_TRUE(site.await_verdict());
  ASSERT_TRUE(site.fate.failure);
  EXPECT_THAT(site.fate.failure->message, HasSubstr("old copy"));
}

TEST(OldCopies, TheRightDiskWaitsForThreeRestartedReplicasAndSaysWhy) {
  Site site(1);
  site.load.shards = 0;
  site.world.clock.run_for(1s);
  site.stop_ledger();
  for (sim::Machine& node : site.nodes) node.cut_power();
  site.start_node(1);

  site.start_ledger();
  EXPECT_FALSE(site.await_verdict());
  EXPECT_THAT(site.fate.waits_for, HasSubstr("shard 2 keeps the volume's position"));
  site.start_node(2);
  EXPECT_FALSE(site.await_verdict());

  for (const std::size_t node : {3, 4}) site.start_node(node);
  EXPECT_TRUE(site.await_verdict());
  EXPECT_TRUE(site.fate.is_admitted);
}

TEST(OldCopies, AWriteWhoseReplyOnlyAMissingOwnerMayHaveIsAskedOfACopy) {
  Site site(1);
  site.load.shards = 0;
  site.world.clock.run_for(1s);
  const sim::Disk::Image copy = site.ledger.disk().image();
  const std::size_t before = site.load.exposed.size();
  for (const sim::Machine& names : site.names)
    site.world.fabric.cut(site.ledger.host(), names.host());
  site.world.fabric.delay(site.ledger.host(), site.nodes[0].host(), 1s);
  site.load.shards = 1;
  site.world.clock.run_for(1500ms);
  ASSERT_EQ(site.load.exposed.size(), before);
  site.stop_ledger();
  const sim::Disk::Image original = site.ledger.disk().image();
  site.nodes[0].cut_power();
  site.nodes[3].cut_power();
  for (const std::size_t number : {0, 1}) site.names[number].cut_power();
  site.world.fabric.heal();
  for (const std::size_t number : {0, 1}) site.start_names(number);

  site.ledger.disk().restore(copy);
  site.start_ledger();
  ASSERT_TRUE(site.await_verdict());
  ASSERT_TRUE(site.fate.failure);
  EXPECT_THAT(site.fate.failure->message, HasSubstr("its shard has seen"));

  site.stop_ledger();
  site.ledger.disk().restore(original);
  site.start_ledger();
  ASSERT_TRUE(site.await_verdict());
  EXPECT_TRUE(site.fate.is_admitted);
}

TEST(OldCopies, NoCopyIsAdmittedThatLacksAReplyWhichIsOnItsWay) {
  int lacking = 0;
  // It goes on until some copy has missed a write.
  for (Duration phase = 0ms; phase < 640ms || (lacking == 0 && phase < 4s); phase += 40ms) {
    Site site(1);
    site.load.shards = 1;
    const std::string& owner = site.nodes[0].host();
    site.world.fabric.delay(site.ledger.host(), owner, 300ms);
    for (const sim::Machine& names : site.names)
      site.world.fabric.delay(names.host(), owner, 200ms);
    site.world.clock.run_for(1s + phase);
    const sim::Disk::Image copy = site.ledger.disk().image();
    site.world.clock.run_for(50ms);
    site.stop_ledger();
    site.ledger.disk().restore(copy);

    site.start_ledger();
    ASSERT_TRUE(site.await_verdict());
    lacking += site.fate.is_admitted ? 0 : 1;
    if (!site.fate.is_admitted) continue;
    const std::set<std::string> accounts = site.read_accounts();
    site.world.clock.run_for(1s);

    EXPECT_TRUE(std::ranges::includes(accounts, site.load.exposed));
  }
  EXPECT_GT(lacking, 0);
}

TEST(OldCopies, TheSameSeedGivesTheSameRun) {
  const auto run = [] {
    Site site(1);
    for (int start = 0; start < 10; ++start) {
      site.stop_ledger();
      site.ledger.disk().restore(site.ledger.disk().image());
      site.start_ledger();
      EXPECT_TRUE(site.await_exposed(20));
    }
    return site.load.exposed;
  };

  EXPECT_TRUE(run() == run());
}

TEST(OldCopies, ANodeWhoseDiskIsAsOldAsTheCopyIsOutvoted) {
  Site site(1);
  site.world.fabric.isolate(site.nodes[2].host());
  const sim::Disk::Image old_node = site.nodes[1].disk().image();
  put_back_a_fresh_copy(site);
  for (sim::Machine& machine : site.nodes) machine.cut_power();
  site.world.fabric.heal();
  site.nodes[1].disk().restore(old_node);
  site.start_node(1);
  site.start_node(2);

  site.start_ledger();
  EXPECT_FALSE(site.await_verdict(500ms));
  site.mend();

  ASSERT_TRUE(site.await_verdict());
  EXPECT_FALSE(site.fate.is_admitted);
}

void heal_all_but_names(Site& site) {
  site.world.fabric.heal();
  for (const sim::Machine& names : site.names) site.world.fabric.isolate(names.host());
}

/// A copy starts beside its original, while the processes are between two calls.
class ReplacedServer : public ::testing::Test {
 protected:
  void SetUp() override {
    site.load.shards = 0;
    site.world.clock.run_for(2s);
  }

  void part(const sim::Machine& one, const sim::Machine& other) {
    site.world.fabric.cut(one.host(), other.host());
    site.world.fabric.cut(other.host(), one.host());
  }

  void cut_from_names(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) {
      for (const sim::Machine& names : site.names) {
        site.world.fabric.cut(names.host(), site.nodes[node].host());
        site.world.fabric.cut(site.nodes[node].host(), names.host());
      }
    }
  }

  void admit_twin() {
    site.start_twin();
    ASSERT_TRUE(site.world.clock.run_until([&] { return site.twin_fate.is_admitted; }, 30s));
  }

  void restart(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) site.nodes[node].cut_power();
    for (const std::size_t node : nodes) site.start_node(node);
  }

  void expect_no_write_to_the_original() {
    site.load.shards = 1;
    site.world.clock.run_for(10s);
    EXPECT_TRUE(std::ranges::includes(site.read_twin_accounts(), site.load.exposed));
  }

  Site site{1};
};

TEST_F(ReplacedServer, AnOwnerThatWasNotAskedLeavesTheOriginalAlone) {
  cut_from_names({0});
  admit_twin();

  expect_no_write_to_the_original();
}

TEST_F(ReplacedServer, AnOwnerThatWasNotAskedGoesOnWithTheCopyOnceItHearsOfIt) {
  cut_from_names({0});
  admit_twin();
  site.load.shards = 1;
  site.world.clock.run_for(5s);

  site.mend();

  EXPECT_TRUE(site.await_exposed(5));
  EXPECT_TRUE(std::ranges::includes(site.read_twin_accounts(), site.load.exposed));
}

TEST_F(ReplacedServer, ALaterOwnerThatWasNotAskedLeavesTheOriginalAlone) {
  cut_from_names({1});
  admit_twin();
  site.nodes[0].cut_power();

  expect_no_write_to_the_original();
}

TEST_F(ReplacedServer, AnOwnerDoesNotGoBackOnTheWordOfANameReplicaThatMissedIt) {
  part(site.names[0], site.names[1]);
  part(site.names[0], site.nodes[0]);
  part(site.names[1], site.twin);
  admit_twin();

  expect_no_write_to_the_original();
}

TEST_F(ReplacedServer, NorIfEveryNodeFollowsThatReplica) {
  part(site.names[0], site.names[1]);
  part(site.names[1], site.twin);
  for (const sim::Machine& node : site.nodes) {
    site.world.fabric.delay(site.names[0].host(), node.host(), 100ms);
  }
  admit_twin();
  for (const sim::Machine& node : site.nodes) part(site.names[0], node);

  expect_no_write_to_the_original();
}

TEST_F(ReplacedServer, TheOriginalCannotTakeTheIncarnationOfItsCopy) {
  part(site.names[0], site.names[1]);
  part(site.names[1], site.twin);
  site.stop_ledger();
  admit_twin();
  site.world.fabric.heal();
  part(site.names[0], site.names[1]);
  part(site.names[1], site.twin);
  part(site.names[0], site.ledger);

  site.start_ledger();

  ASSERT_TRUE(site.await_verdict());
  EXPECT_FALSE(site.fate.is_admitted);
}

TEST_F(ReplacedServer, OfTwoHalvesOnlyOneAdmitsAFolder) {
  site.stop_ledger();
  const auto part_from_the_far_half = [&](const sim::Machine& near) {
    for (const sim::Machine* far : {&site.names[1], &site.ledger}) part(near, *far);
  };
  const auto part_all_but_nodes = [&] {
    for (const sim::Machine* near : {&site.names[0], &site.twin, &site.nodes[0], &site.nodes[2]}) {
      part_from_the_far_half(*near);
    }
    for (const std::size_t far : {1, 3, 4}) part(site.names[0], site.nodes[far]);
  };
  site.start_twin();
  site.start_ledger();
  site.world.fabric.heal();
  part_all_but_nodes();
  for (const std::size_t near : {0, 2}) {
    for (const std::size_t far : {1, 3, 4}) part(site.nodes[near], site.nodes[far]);
  }
  // Otherwise both reach the shard's quorum, which rightly admits whichever comes first.
  for (const std::size_t far : {1, 3, 4}) part(site.twin, site.nodes[far]);
  ASSERT_TRUE(site.await_verdict());
  site.world.clock.run_for(10s);
  EXPECT_TRUE(site.fate.is_admitted);
  EXPECT_FALSE(site.twin_fate.is_admitted);

  site.world.fabric.heal();
  part_all_but_nodes();
  site.load.shards = shard_count;

  EXPECT_TRUE(site.world.clock.run_until([&] { return site.twin_fate.failure.has_value(); }, 30s));
  EXPECT_FALSE(site.twin_fate.is_admitted);
  // The near nodes cannot reach the ledger, and may by chance have won every election.
  site.nodes[2].cut_power();
  EXPECT_TRUE(site.await_exposed(5));
  const std::set<std::string> exposed = site.load.exposed;
  EXPECT_TRUE(std::ranges::includes(site.read_accounts(), exposed));
}

TEST_F(ReplacedServer, OfTwoFoldersThatBothReachTheQuorumExactlyOneIsAdmitted) {
  site.stop_ledger();
  site.start_twin();
  site.start_ledger();
  site.world.fabric.heal();
  for (const sim::Machine* near : {&site.names[0], &site.twin, &site.nodes[0], &site.nodes[2]}) {
    for (const sim::Machine* far : {&site.names[1], &site.ledger}) part(*near, *far);
  }
  for (const sim::Machine* near : {&site.names[0], &site.nodes[0], &site.nodes[2]}) {
    for (const std::size_t far : {1, 3, 4}) part(*near, site.nodes[far]);
  }

  ASSERT_TRUE(site.world.clock.run_until(
      [&] { return site.fate.is_admitted || site.twin_fate.is_admitted; }, 30s));
  site.world.clock.run_for(40s);

  EXPECT_NE(site.fate.is_admitted, site.twin_fate.is_admitted);
}

TEST_F(ReplacedServer, ALateReplyThatOnlyADeposedOwnerGotDoesNotCondemnTheCopy) {
  site.load.shards = 1;
  site.world.fabric.delay(site.nodes[0].host(), site.ledger.host(), 300ms);
  ASSERT_TRUE(site.await_exposed(1));
  // The next account is attached, and its opening is on its way.
  site.world.clock.run_for(450ms);
  cut_from_names({0});
  for (std::size_t node = 1; node < node_count; ++node) part(site.nodes[0], site.nodes[node]);
  admit_twin();
  site.world.clock.run_for(3s);

  site.mend();
  site.world.clock.run_for(3s);
  site.clients[0]->prepare("ledger-0");
  site.world.clock.run_for(3s);

  EXPECT_FALSE(site.twin_fate.failure) << site.twin_fate.failure->message;
}

TEST_F(ReplacedServer, MembersRememberItThroughAPowerCut) {
  for (const std::size_t node : {0, 1}) site.world.fabric.isolate(site.nodes[node].host());
  admit_twin();
  restart({2, 3, 4});
  heal_all_but_names(site);

  expect_no_write_to_the_original();
}

/// Some nodes are cut off as the copy starts. Of the others, one then has a wiped or an old disk,
/// and two come back late. The name service stays away.
class ForgottenStart : public ReplacedServer,
                       public ::testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(ForgottenStart, OnlyOneOfTheTwoFoldersServes) {
  const auto [is_wiped, nodes_cut_off] = GetParam();
  const sim::Disk::Image old_disk = site.nodes[2].disk().image();
  for (int node = 0; node < nodes_cut_off; ++node)
    site.world.fabric.isolate(site.nodes[node].host());
  site.start_twin();
  site.world.clock.run_for(5s);
  const std::size_t before = site.load.exposed.size();

  for (const std::size_t node : {1, 2, 3, 4}) site.nodes[node].cut_power();
  site.nodes[2].disk().restore(is_wiped ? sim::Disk::Image{} : old_disk);
  heal_all_but_names(site);
  restart({1, 2});
  site.twin.cut_power();
  site.load.shards = 1;
  site.world.clock.run_for(10s);
  for (const std::size_t node : {3, 4}) {
    site.start_node(node);
    site.world.clock.run_for(10s);
  }

  EXPECT_NE(site.twin_fate.is_admitted, site.load.exposed.size() > before);
}

INSTANTIATE_TEST_SUITE_P(WipedOrOld, ForgottenStart,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(1, 2)));

TEST_F(ReplacedServer, ACopyWaitsForAQuorumOfItsShardAndSaysWhy) {
  for (const std::size_t node : {1, 2}) site.nodes[node].cut_power();
  site.start_twin();
  site.world.clock.run_for(5s);
  EXPECT_THAT(site.twin_fate.waits_for, HasSubstr("shard 2 keeps the volume's position"));

  site.start_node(1);

  EXPECT_TRUE(site.world.clock.run_until([&] { return site.twin_fate.is_admitted; }, 30s));
}

/// The name has been bound to a copy, or to an empty folder.
class ReboundServer : public ReplacedServer, public ::testing::WithParamInterface<bool> {};

TEST_P(ReboundServer, AnOwnerThatWakesLaterGetsNothingFromTheOldVolume) {
  site.world.fabric.isolate(site.nodes[0].host());
  site.start_rebound_twin(GetParam());
  ASSERT_TRUE(site.world.clock.run_until([&] { return site.twin_fate.is_admitted; }, 30s));
  site.world.clock.run_for(5s);
  site.twin.cut_power();
  heal_all_but_names(site);
  const auto session = site.clients[0]->open_session(
      {ProcessId{1, 1}, "woken", calls::no_shard},
      {.on_outcome = [](CallId, const calls::Outcome&) { ADD_FAILURE(); }});
  calls::Request attach;
  attach.set_process(ProcessId{1, 1}.bytes());
  *attach.mutable_operation() = calls::make_operation(PERDURE_OP_ATTACH);

  session->send(CallId{1}, "ledger-0", std::make_shared<const calls::Request>(attach));
  site.world.clock.run_for(10s);

  ASSERT_TRUE(site.fate.failure);
  EXPECT_THAT(site.fate.failure->message, HasSubstr("retired"));
}

TEST_P(ReboundServer, AnOwnerThatWasNotAskedWritesOnlyToTheNewVolume) {
  cut_from_names({0});
  site.start_rebound_twin(GetParam());
  ASSERT_TRUE(site.world.clock.run_until([&] { return site.twin_fate.is_admitted; }, 30s));
  site.load.exposed.clear();
  site.load.shards = 1;
  site.world.clock.run_for(5s);

  site.mend();

  EXPECT_TRUE(site.await_exposed(5));
  EXPECT_TRUE(std::ranges::includes(site.read_twin_accounts(), site.load.exposed));
}

INSTANTIATE_TEST_SUITE_P(CopyOrEmpty, ReboundServer, ::testing::Bool());

// Nodes 2, 3 and 4 logged it. Once node 0 has replaced one, and another has been wiped and
// refilled, a quorum needs none of those disks.
TEST_F(ReplacedServer, ItOutlastsTheMembersThatLoggedIt) {
  site.nodes[1].cut_power();
  cut_from_names({0, 1});
  admit_twin();
  site.start_node(1);
  site.propose(2, shard_count, {2, 0, 4, 1});
  site.world.clock.run_for(3s);
  site.nodes[4].cut_power();
  site.nodes[4].disk().restore({});
  site.start_node(4);
  site.world.clock.run_for(3s);
  for (const std::size_t node : {2, 3}) site.nodes[node].cut_power();
  restart({1, 4});

  EXPECT_TRUE(site.world.clock.run_until([&] { return site.fate.failure.has_value(); }, 30s));
  site.start_node(3);

  expect_no_write_to_the_original();
}

TEST_F(ReplacedServer, AMemberThatCannotSaveItDoesNotCount) {
  for (const std::size_t node : {0, 1}) site.world.fabric.isolate(site.nodes[node].host());
  site.nodes[3].disk().fail_syncs(UINT64_MAX);
  site.start_twin();
  site.world.clock.run_for(5s);
  EXPECT_FALSE(site.twin_fate.is_admitted);

  site.nodes[3].disk().fail_syncs(0);

  EXPECT_TRUE(site.world.clock.run_until([&] { return site.twin_fate.is_admitted; }, 30s));
}

TEST_F(ReplacedServer, FullDisksHoldNoServerBackIfAllAnswer) {
  for (sim::Machine& node : site.nodes) node.disk().set_full(true);

  admit_twin();
}

TEST_F(ReplacedServer, TheOriginalServesOnAfterItsCopyWasRefused) {
  site.load.shards = shard_count;
  site.world.fabric.delay(site.twin.host(), site.names[0].host(), 100ms);
  site.world.fabric.delay(site.twin.host(), site.names[1].host(), 100ms);
  site.start_twin();
  ASSERT_TRUE(site.world.clock.run_until([&] { return site.twin_fate.failure.has_value(); }, 30s));
  site.mend();
  site.world.clock.run_for(6s);
  EXPECT_TRUE(site.await_exposed(5));

  // Nothing is left that would make a node wait again.
  restart({0, 1, 2, 3, 4});

  const std::size_t before = site.load.exposed.size();
  site.world.clock.run_for(1500ms);
  EXPECT_GT(site.load.exposed.size(), before);
}

TEST(OldCopies, AmidFaultsNoWriteIsExposedThatOnlyTheOriginalOfAnAdmittedCopyHas) {
  const char* seeds = std::getenv("PERDURE_SIM_COPIES");
  int admitted = 0;
  for (std::uint64_t seed = 1; seed <= (seeds != nullptr ? std::stoul(seeds) : 20); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site site(seed);
    site.load.shards = 0;
    strike_some(site, 1s);
    site.start_twin();
    strike_some(site, 10ms);
    site.load.shards = shard_count;
    if (!site.world.clock.run_until([&] { return site.twin_fate.is_admitted; }, 2s)) continue;
    ++admitted;
    strike_some(site, 10ms);
    heal_all_but_names(site);
    for (std::size_t node = 0; node < node_count; ++node) {
      if (!site.nodes[node].running()) site.start_node(node);
    }
    site.world.clock.run_for(4s);

    EXPECT_TRUE(std::ranges::includes(site.read_twin_accounts(), site.load.exposed));
  }
  EXPECT_GT(admitted, 0);
}

TEST(OldCopies, AmidFaultsTheFolderThatServesInTheEndHasEveryExposedWrite) {
  const char* seeds = std::getenv("PERDURE_SIM_COPIES");
  for (std::uint64_t seed = 1; seed <= (seeds != nullptr ? std::stoul(seeds) : 20); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site site(seed);
    site.load.shards = 0;
    site.world.clock.run_for(1s);
    site.start_twin();
    site.world.fabric.heal();
    for (const sim::Machine& node : site.nodes) {
      site.world.fabric.delay(site.twin.host(), node.host(), 100ms);
    }
    // One replica may admit the copy while the original and the nodes follow the other.
    site.world.fabric.cut(site.twin.host(), site.names[1].host());
    site.world.clock.run_for(site.world.chance.between(200ms, 600ms));
    site.world.fabric.isolate(site.names[0].host());
    site.load.shards = shard_count;
    strike_some(site, 10s);

    site.mend();
    site.world.clock.run_for(1s);

    ASSERT_TRUE(site.await_exposed(5));
    const std::set<std::string> exposed = site.load.exposed;
    EXPECT_TRUE(std::ranges::includes(site.read_accounts(), exposed) ||
                std::ranges::includes(site.read_twin_accounts(), exposed));
  }
}

TEST_F(ReplacedServer, ACopyThatDiesOnceItsStartIsLoggedServesAtItsNextStart) {
  site.start_twin();
  for (const sim::Machine& names : site.names) {
    site.world.fabric.delay(site.twin.host(), names.host(), 200ms);
  }
  site.world.clock.run_for(100ms);
  site.world.fabric.cut(site.nodes[2].host(), site.twin.host());
  site.world.clock.run_for(2s);
  ASSERT_FALSE(site.twin_fate.is_admitted);
  site.load.shards = shard_count;
  ASSERT_TRUE(site.world.clock.run_until([&] { return site.fate.failure.has_value(); }, 30s));
  std::ignore = site.read_twin_accounts();
  for (sim::Machine& names : site.names) names.cut_power();
  site.mend();

  site.stop_ledger();
  site.ledger.disk().restore(site.twin.disk().image());
  site.start_ledger();

  EXPECT_TRUE(site.await_exposed(5));
  const std::set<std::string> exposed = site.load.exposed;
  EXPECT_TRUE(std::ranges::includes(site.read_accounts(), exposed));
}

}  // namespace
}  // namespace perdure::copies_sim
