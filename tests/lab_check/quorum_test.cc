// Which faults may cost a shard its quorum, and so excuse a timeout or a long lease.

#include <gmock/gmock.h>

#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using trace::Op;

constexpr trace::Issue acquire{.op = Op::lease_acquire, .server = ledger, .handle = 3};
constexpr trace::Issue open_account{.op = Op::open_account, .server = ledger, .handle = 3};
constexpr trace::Issue probe{.op = Op::probe, .server = ledger, .handle = 3};

class LostQuorums : public ::testing::Test, public Stage {
 public:
  LostQuorums() : Stage(1), actor(start(0)) {
    evidence.run.machines.push_back({"machine-3", "rack-1"});
    evidence.run.replicated.insert("ledger-0");
    evidence.run.forbids_false_timeouts = true;
    call(actor, acquire, {{1}});
  }

  void stop(const std::string& node, int from_s, int until_s) {
    evidence.run.faults.push_back(
        {"stop_servers", now + from_s * second, now + until_s * second, {}, {node}});
  }

  void pause(const std::string& machine, int from_s, int until_s) {
    evidence.run.faults.push_back(
        {"pause", now + from_s * second, now + until_s * second, {machine}});
  }

  void fill(const std::string& machine, int from_s, int until_s) {
    evidence.run.faults.push_back(
        {"fill_disk", now + from_s * second, now + until_s * second, {machine}});
  }

  bool excuses_no_space() {
    sleep(actor, 2 * second);
    call(actor, open_account, {.error = ENOSPC});
    return !broken().contains("P5");
  }

  bool excuses_a_timeout() {
    const Sent sent = issue(actor, probe);
    sleep(actor, 2 * second);
    deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
    deliver(actor, serve(sent, {{1, 1}}));
    return !broken().contains("P12");
  }

  /// The server gets no write for 20 s and starts afresh, and then the lease of 12 s is renewed.
  bool excuses_a_long_lease() {
    sleep(actor, 20 * second);
    begin_incarnation(disk(ledger));
    call(actor, {.op = Op::lease_renew, .server = ledger, .handle = 3, .token = 1}, {});
    return !broken().contains("P13");
  }

  Actor actor;
};

TEST_F(LostQuorums, NodesOfTwoRacksAtOnceExcuseBoth) {
  stop("node-1", 0, 20);
  stop("node-2", 1, 20);
  EXPECT_TRUE(excuses_a_timeout());
  EXPECT_TRUE(excuses_a_long_lease());
}

TEST_F(LostQuorums, ButNoLongLeaseOnAServerThatRanOn) {
  stop("node-1", 0, 20);
  stop("node-2", 1, 20);
  const Sent write = issue(actor, acquire);
  sleep(actor, 20 * second);
  deliver(actor, serve(write, {.error = EINVAL}));
  call(actor, {.op = Op::lease_renew, .server = ledger, .handle = 3, .token = 1}, {});

  EXPECT_TRUE(broken().contains("P13"));
}

TEST_F(LostQuorums, ButNoTimeoutOnAServerThatAnswersOtherCallsMeanwhile) {
  stop("node-1", 0, 20);
  stop("node-2", 1, 20);
  const auto get_answers = [&](int count) {
    for (; count > 0; --count) {
      sleep(actor, second / 2);
      call(actor, {.op = Op::probe, .server = ledger, .handle = 4}, {{1, 1}});
    }
  };
  get_answers(2);

  const Sent sent = issue(actor, probe);
  get_answers(4);
  deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
  get_answers(1);
  deliver(actor, serve(sent, {{1, 1}}));

  EXPECT_TRUE(broken().contains("P12"));
}

TEST_F(LostQuorums, TwoNodesOfOneRackExcuseNothing) {
  stop("node-1", 0, 20);
  stop("node-3", 1, 20);
  EXPECT_FALSE(excuses_a_timeout());
  EXPECT_FALSE(excuses_a_long_lease());
}

TEST_F(LostQuorums, NorDoANodeAndAMachineOfOneRack) {
  stop("node-1", 0, 20);
  pause("machine-3", 1, 20);
  EXPECT_FALSE(excuses_a_timeout());
  EXPECT_FALSE(excuses_a_long_lease());
}

TEST_F(LostQuorums, NorDoTwoRacksInTurn) {
  pause("machine-1", 0, 4);
  pause("machine-2", 10, 20);
  EXPECT_FALSE(excuses_a_long_lease());
}

TEST_F(LostQuorums, TheFirstRackMayStillBeRecovering) {
  pause("machine-1", 0, 8);
  pause("machine-2", 10, 20);
  EXPECT_TRUE(excuses_a_long_lease());
}

/// The ledger's shard has the members 1, 2, 4 and 5, and the spares 6 and 7. Each has a rack.
class KnownReplicas : public LostQuorums {
 public:
  KnownReplicas() {
    for (int i = 4; i <= 8; ++i) {
      evidence.run.machines.push_back({fmt::format("machine-{}", i), fmt::format("rack-{}", i)});
    }
    evidence.run.placements["ledger-0"] = {
        {{0, never}, {{"node-1", "node-2", "node-4", "node-5"}, {"node-6", "node-7"}}}};
  }

  PlacementRecord& placement() { return evidence.run.placements["ledger-0"][0]; }

  /// The ledger runs on the first.
  void cut_power(const std::vector<std::string>& machines) {
    evidence.run.faults.push_back(
        {"power_cut", now, now + 60 * second, machines, {}, {{"ledger-0", machines[0]}}});
  }

  /// A call waits for 50 s. Meanwhile its process writes to its journal, which takes `commit`.
  std::set<std::string> verdict_on_a_long_wait(Time commit, bool times_out) {
    const Sent sent = issue(actor, probe);
    for (const Time end = now + 50 * second; now < end; sleep(actor, second)) {
      const Sent write = issue(actor, {.op = Op::journal, .size = 64});
      sleep(actor, commit);
      deliver(actor, serve(write, {{64}}));
    }
    if (times_out) deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
    deliver(actor, serve(sent, {{1, 1}}));
    return broken();
  }
};

TEST_F(KnownReplicas, TwoFullMembersExcuseNoSpaceWhereverTheServerRuns) {
  placement().replicas.spares.clear();
  fill("machine-4", 0, 30);
  EXPECT_FALSE(excuses_no_space());
  fill("machine-8", -2, 30);
  EXPECT_FALSE(excuses_no_space()) << "that is no member";
  fill("machine-5", -4, 30);
  EXPECT_TRUE(excuses_no_space());
}

TEST_F(KnownReplicas, ALostQuorumExcusesNoSpaceOnlyIfAMemberIsFull) {
  placement().replicas.spares.clear();
  stop("node-4", 0, 30);
  stop("node-5", 0, 30);
  fill("machine-8", 0, 30);
  EXPECT_FALSE(excuses_no_space());
  fill("machine-1", -2, 30);
  EXPECT_TRUE(excuses_no_space());
}

TEST_F(KnownReplicas, AFullMemberExcusesNoSpaceOnlyWhileTheQuorumIsLost) {
  placement().replicas.spares.clear();
  const Sent sent = issue(actor, open_account);
  fill("machine-1", 0, 2);
  stop("node-4", 10, 30);
  stop("node-5", 10, 30);
  sleep(actor, 20 * second);
  deliver(actor, serve(sent, {.error = ENOSPC}));
  EXPECT_TRUE(broken().contains("P5"));
}

TEST_F(KnownReplicas, OnlyRecordedMembersExcuseNoSpace) {
  const PlacementRecord before = placement();
  fill("machine-7", 0, 30);
  fill("machine-8", 0, 30);
  evidence.run.placements.clear();
  EXPECT_FALSE(excuses_no_space());

  evidence.run.placements["ledger-0"] = {
      {{0, second}, before.replicas},
      {{now + 60 * second, never}, {{"node-1", "node-2", "node-4", "node-7"}, {}}}};
  EXPECT_FALSE(excuses_no_space());
  evidence.run.placements["ledger-0"][1].replicas.members = {"node-1", "node-2", "node-7",
                                                             "node-8"};
  EXPECT_TRUE(excuses_no_space());
}

TEST_F(KnownReplicas, ThePrimarysFullDiskAloneExcusesNoLackOfSpace) {
  fill("machine-1", 0, 30);
  evidence.run.faults.back().hosted = {{"ledger-0", "machine-1"}};
  EXPECT_FALSE(excuses_no_space());
}

class FullShard : public KnownReplicas {
 public:
  FullShard() {
    placement().replicas.spares.clear();
    fill("machine-4", 0, 60);
    fill("machine-5", 0, 60);
  }

  /// The last of these calls times out, while the server answers probes on another handle.
  bool excuses_a_timeout_of(const std::vector<trace::Issue>& issues) {
    const auto go_on_for = [&](Time time) {
      for (const Time end = now + time; now < end; sleep(actor, second / 4)) {
        call(actor, {.op = Op::probe, .server = ledger, .handle = 4}, {{1, 1}});
      }
    };
    go_on_for(2 * second);
    std::vector<Sent> sent;
    sent.reserve(issues.size());
    for (const trace::Issue& one : issues) sent.push_back(issue(actor, one));
    go_on_for(3 * second);
    deliver(actor, {.call = sent.back().issue.call, .flags = trace::Outcome::timed_out});
    go_on_for(second);
    for (const Sent& one : sent) deliver(actor, serve(one, {{1, 1}}));
    return !broken().contains("P12");
  }
};

TEST_F(FullShard, ExcusesTheTimeoutOfAWrite) { EXPECT_TRUE(excuses_a_timeout_of({open_account})); }

TEST_F(FullShard, ExcusesNoTimeoutOfARead) { EXPECT_FALSE(excuses_a_timeout_of({probe})); }

TEST_F(FullShard, ExcusesAReadThatWaitsBehindAWrite) {
  EXPECT_TRUE(excuses_a_timeout_of({open_account, probe}));
}

TEST_F(KnownReplicas, TwoRacksThatHoldOneMemberExcuseNothing) {
  stop("node-1", 0, 30);
  stop("node-8", 0, 30);
  EXPECT_FALSE(excuses_a_timeout());
  EXPECT_FALSE(excuses_a_long_lease());
}

TEST_F(KnownReplicas, UnlessTheMembersMayHaveChanged) {
  placement().span.until = now;
  stop("node-1", 0, 30);
  stop("node-8", 0, 30);
  EXPECT_TRUE(excuses_a_timeout());
}

TEST_F(KnownReplicas, TheSparesStandInForTwoMembers) {
  cut_power({"machine-1", "machine-2"});
  EXPECT_FALSE(excuses_a_timeout());
}

TEST_F(KnownReplicas, OneSpareDoesNot) {
  cut_power({"machine-1", "machine-2", "machine-6"});
  EXPECT_TRUE(excuses_a_timeout());
}

TEST_F(KnownReplicas, NorDoBothOnceAThirdMemberHasRestarted) {
  cut_power({"machine-1", "machine-2"});
  stop("node-4", 1, 2);
  sleep(actor, 20 * second);
  EXPECT_TRUE(excuses_a_timeout());
}

TEST_F(KnownReplicas, TheLossOfItsMachineExcusesNothingEvenWhileTheNamesAreAway) {
  evidence.run.names_replicas = 1;
  stop("names-0", 0, 60);
  cut_power({"machine-1"});
  EXPECT_FALSE(excuses_a_timeout());
  EXPECT_TRUE(verdict_on_a_long_wait(millisecond, true).contains("P10"));
}

TEST_F(KnownReplicas, AServerWithAQuorumMustAnswerThoughTwoRacksAreLost) {
  cut_power({"machine-1", "machine-2"});
  EXPECT_TRUE(verdict_on_a_long_wait(millisecond, true).contains("P10"));
  placement().replicas.spares.clear();
  EXPECT_FALSE(broken().contains("P10"));
  EXPECT_FALSE(broken().contains("P12"));
}

TEST_F(KnownReplicas, ATimerMustFireIfThereIsNoFailover) {
  cut_power({"machine-1", "machine-2", "machine-4"});
  EXPECT_TRUE(verdict_on_a_long_wait(millisecond, false).contains("P12"));
}

TEST_F(KnownReplicas, ACallerWhoseOwnLogIsStuckProvesNeither) {
  cut_power({"machine-1", "machine-2"});
  const std::set<std::string> verdict = verdict_on_a_long_wait(20 * second, false);
  EXPECT_FALSE(verdict.contains("P10"));
  EXPECT_FALSE(verdict.contains("P12"));
}

}  // namespace
}  // namespace perdure::lab::check
