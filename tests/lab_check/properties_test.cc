// What the story in defects_test.cc does not reach.

#include <gmock/gmock.h>

#include <cerrno>

#include "base/hash.h"
#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;
using trace::Op;

constexpr trace::Issue open_file{.op = Op::open_file, .server = storage, .handle = 1, .opens = 2};
constexpr trace::Issue append{.op = Op::append, .server = storage, .handle = 2, .size = 100};
constexpr trace::Issue read{.op = Op::read, .server = storage, .handle = 2, .size = 500};
constexpr trace::Issue probe{.op = Op::probe, .server = ledger, .handle = 3};
constexpr trace::Issue acquire{.op = Op::lease_acquire, .server = ledger, .handle = 3};

class Properties : public ::testing::Test, public Stage {
 public:
  Properties() : Stage(2), actor(start(0)), other(start(1)) {}

  std::set<std::string> verdict() {
    step(actor, {.flags = trace::Step::drained});
    step(other, {.flags = trace::Step::drained});
    return broken();
  }

  /// Returns the file's bytes.
  std::string open_and_append() {
    call(actor, open_file, {.opened = 7});
    std::string bytes = call(actor, append, {.numbers = {0}, .object = 7}).payload();
    disk(storage).data.files["shared-0"] = {bytes.size(), hash64(bytes)};
    return bytes;
  }

  /// Leaves two messages in a queue, with IDs 1 and 2.
  std::vector<std::string> fill_queue() {
    call(actor, {.op = Op::open_queue, .server = queue, .handle = 4, .opens = 5}, {.opened = 2});
    const trace::Issue enqueue{.op = Op::enqueue, .server = queue, .handle = 5, .size = 20};
    return {call(actor, enqueue, {.numbers = {1}, .object = 2}).payload(),
            call(actor, enqueue, {.numbers = {2}, .object = 2}).payload()};
  }

  void dequeue(std::int64_t id, const std::string& body) {
    call(actor, {.op = Op::dequeue, .server = queue, .handle = 5}, {{id}, body, 0, 2});
  }

  void transfer() {
    call(actor, {.op = Op::open_account, .server = ledger, .handle = 3, .object = 0}, {});
    call(actor, {.op = Op::open_account, .server = ledger, .handle = 3, .object = 1}, {});
    const Sent sent =
        call(actor, {.op = Op::transfer, .server = ledger, .handle = 3, .other = 1, .number = 30},
             {{1, opening_balance - 30, opening_balance + 30}});
    disk(ledger).data = {
        .balances = {{"account-0", opening_balance - 30}, {"account-1", opening_balance + 30}},
        .entries = {hash64(sent.tag.text())}};
  }

  void resume_both() {
    for (Actor* one : {&actor, &other}) {
      *one = restore(*one);
      learn_of_resume(*one);
    }
  }

  Actor actor;
  Actor other;
};

TEST_F(Properties, AMissingStepMakesTheRunInconclusive) {
  call(actor, probe, {{1, 1}});
  std::vector<Message>& messages = evidence.lives[0][0].messages;
  messages.erase(messages.begin() + 1);
  EXPECT_THAT(verdict(), ElementsAre("gap"));
}

TEST_F(Properties, NoSpaceIsAnAnswerOnlyWhileTheDiskIsFull) {
  const Time filled = now;
  call(actor, open_file, {.error = ENOSPC});
  EXPECT_THAT(verdict(), ElementsAre("P5"));
  evidence.run.faults.push_back({"fill_disk", filled, now, {"machine-2"}});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Properties, AReadFromTheFutureIsExcusedOnlyByTheClocksError) {
  call(other, open_file, {.opened = 7});
  call(actor, open_file, {.opened = 7});
  const Sent early = issue(other, read);
  Actor ahead = actor;
  const std::string bytes = issue(ahead, append).payload();
  evidence.lives[0][0].messages.pop_back();
  deliver(other, outcome_of(early, {{100}, bytes}));
  now += 20 * millisecond;
  call(actor, append, {.numbers = {0}, .object = 7});
  disk(storage).data.files["shared-0"] = {bytes.size(), hash64(bytes)};
  EXPECT_THAT(verdict(), ElementsAre("P8"));
  evidence.run.clock_error = 50 * millisecond;
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Properties, ALateStampDoesNotDateTheWritesThatFollowItsCall) {
  call(actor, open_file, {.opened = 7});
  trace::Issue second_handle = open_file;
  second_handle.opens = 3;
  call(actor, second_handle, {.opened = 7});
  const Time connected = now;
  const Sent first = issue(other, open_file);
  const trace::Outcome opened = serve(first, {.opened = 7});
  const Sent written = issue(actor, append);
  const trace::Outcome appended = serve(written, {.numbers = {0}, .object = 7});
  trace::Issue look = read;
  look.handle = 3;
  call(actor, look, {{100}, written.payload()});
  // Only now does the recorder read the other's first messages.
  now += 10 * millisecond;
  TracedLife& late = evidence.lives[1][0];
  for (Message& message : late.messages) message.time = now;
  deliver(other, opened);
  deliver(actor, appended);
  disk(storage).data.files["shared-0"] = {100, hash64(written.payload())};
  EXPECT_THAT(verdict(), ElementsAre("P8"));

  late.late_stamps = 2;
  late.connected_after = connected;
  EXPECT_THAT(broken(), IsEmpty());
  late.connected_after = late.messages[0].time - millisecond;
  EXPECT_THAT(broken(), ElementsAre("P8")) << "the connection's time still bounds it";
}

TEST_F(Properties, UnexposedWorkMayVanish) {
  const Actor checkpoint = actor;
  issue(actor, open_file);
  restart_site(second);
  actor = checkpoint;
  resume_both();
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Properties, AJournalMayNotBeTrimmedFurtherThanAsked) {
  call(actor, {.op = Op::journal, .size = 64}, {{64}});
  const Sent last = call(actor, {.op = Op::journal, .size = 64, .number = 64}, {{128}});
  evidence.journals[0] = {64, last.payload()};
  EXPECT_THAT(verdict(), IsEmpty());
  evidence.journals[0] = {128, ""};
  EXPECT_THAT(broken(), ElementsAre("P1"));
}

TEST_F(Properties, ALifeMayNotStartFromAnInventedState) {
  restart_site(second);
  actor.state ^= 1;
  resume_both();
  EXPECT_THAT(verdict(), ElementsAre("P2"));
}

TEST_F(Properties, ARepeatedStepMustHaveTheSameMemory) {
  const Actor checkpoint = actor;
  step(actor, {.heap_tally = 1});
  restart_site(second);
  actor = restore(checkpoint);
  step(actor, {.heap_tally = 2});
  EXPECT_THAT(verdict(), ElementsAre("P2"));
}

TEST_F(Properties, ARestoreShowsACheckpointOlderThanTwoIntervals) {
  const Actor checkpoint = actor;
  step(actor);
  sleep(actor, 11 * second);
  step(actor);
  restart_site(second);
  actor = checkpoint;
  resume_both();
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Properties, AFinalFileMustHoldWhatItsEffectsGive) {
  open_and_append();
  EXPECT_THAT(verdict(), IsEmpty());
  disk(storage).data.files["shared-0"].hash ^= 1;
  EXPECT_THAT(broken(), ElementsAre("P5"));
}

TEST_F(Properties, ASuccessNeedsAnEffect) {
  deliver(actor, outcome_of(issue(actor, open_file), {}));
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

TEST_F(Properties, AnEffectNeedsACall) {
  serve({{0, 9, 1234}, acquire}, {{1}});
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

TEST_F(Properties, EachMessageIsTakenOnceOrStillQueued) {
  const std::vector<std::string> bodies = fill_queue();
  dequeue(1, bodies[0]);
  EXPECT_THAT(verdict(), ElementsAre("P5"));
  disk(queue).data.queues["shared-0"] = {{2, hash64(bodies[1])}};
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Properties, AMessageMayNotBeTakenTwice) {
  const std::vector<std::string> bodies = fill_queue();
  dequeue(1, bodies[0]);
  dequeue(1, bodies[0]);
  disk(queue).data.queues["shared-0"] = {{2, hash64(bodies[1])}};
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

TEST_F(Properties, MoneyIsConserved) {
  transfer();
  EXPECT_THAT(verdict(), IsEmpty());
  disk(ledger).data.balances["account-1"] += 30;
  EXPECT_THAT(broken(), ElementsAre("P5"));
}

TEST_F(Properties, AHandleMayNotGoStaleWithItsDiskIntact) {
  call(actor, probe, {.error = ESTALE});
  EXPECT_THAT(verdict(), ElementsAre("P7"));
}

TEST_F(Properties, AProbeMayNotBeAnsweredByASupersededIncarnation) {
  restart_site(second);
  resume_both();
  call(other, acquire, {{1}});
  call(actor, probe, {{1, 1}});
  EXPECT_THAT(verdict(), ElementsAre("P7"));
}

TEST_F(Properties, AWipedDiskExcusesItsDataAndItsHandles) {
  open_and_append();
  restart_site(2 * second);
  wipe(storage, now - second);
  resume_both();
  call(actor, read, {.error = ESTALE});
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Properties, AHandleMayNotReachTheDiskThatReplacedItsOwn) {
  call(actor, probe, {{1, 1}});
  restart_site(2 * second);
  wipe(ledger, now - second);
  resume_both();
  call(actor, probe, {{1, 1}});
  EXPECT_THAT(verdict(), ElementsAre("P7"));
}

TEST_F(Properties, AReadSeesTheWriteBeforeIt) {
  const std::string bytes = open_and_append();
  call(actor, read, {{100}, bytes});
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Properties, AReadMayNotMissTheWriteBeforeIt) {
  open_and_append();
  call(actor, read, {{0}});
  EXPECT_THAT(verdict(), ElementsAre("P8"));
}

TEST_F(Properties, AReadMayNotSeeTheWriteAfterIt) {
  call(actor, open_file, {.opened = 7});
  const Sent early = issue(actor, read);
  const std::string bytes = call(actor, append, {.numbers = {0}, .object = 7}).payload();
  deliver(actor, serve(early, {{100}, bytes}));
  disk(storage).data.files["shared-0"] = {bytes.size(), hash64(bytes)};
  EXPECT_THAT(verdict(), ElementsAre("P8"));
}

TEST_F(Properties, RefusingCallsForNoReasonDoesNotPass) {
  call(actor, read, {.error = EIO});
  EXPECT_THAT(verdict(), ElementsAre("P9"));
}

class AfterAWipe : public Properties {
 public:
  void attach_in(Time time) {
    restart_site(2 * second);
    wipe(ledger, now - second);
    resume_both();
    call(actor, probe, {.error = ESTALE});
    sleep(actor, time);
    call(actor, {.op = Op::probe, .server = ledger, .handle = 4}, {{1, 1}});
  }
};

TEST_F(AfterAWipe, AnAttachMayTakeUntilTheDeadline) {
  attach_in(from_seconds(evidence.run.deadline_s) - second);
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(AfterAWipe, AnAttachMayNotTakeLonger) {
  attach_in(from_seconds(evidence.run.deadline_s) + second);
  EXPECT_THAT(verdict(), ElementsAre("P10", "P9"));
}

TEST_F(Properties, TheMonotonicClockMayNotGoBack) {
  actor.inputs.running_ns -= 5 * millisecond;
  EXPECT_THAT(verdict(), ElementsAre("P12"));
}

TEST_F(Properties, ALifeThatWasStampedLateMayHaveRunFromItsConnectionOn) {
  restart_site(second);
  const Time connected = now;
  resume_both();
  const Sent sent = issue(actor, probe);
  // Only after this does the recorder read the life's first messages.
  const Time delay = 100 * millisecond;
  sleep(actor, delay);
  TracedLife& late = evidence.lives[0][1];
  late.opened = now;
  for (Message& message : late.messages) message.time = now;
  late.late_stamps = late.messages.size();
  late.connected_after = connected;
  sleep(actor, from_seconds(evidence.run.timeout_s) - delay);
  deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
  deliver(actor, serve(sent, {{1, 2}}));
  EXPECT_THAT(verdict(), IsEmpty());

  late.connected_after = late.opened - millisecond;
  EXPECT_THAT(broken(), ElementsAre("P12")) << "the connection's time still bounds it";
}

TEST_F(Properties, ALifeRunsFromItsReleaseEvenIfItsProgramThenWaitsForACore) {
  const Sent sent = issue(actor, probe);
  const Actor checkpoint = actor;
  step(actor);
  restart_site(second);
  other = restore(other);
  learn_of_resume(other);
  actor = restore(checkpoint);
  evidence.lives[0][1].released = now;
  // The log ends just before this step is traced.
  const Time delay = 100 * millisecond;
  now += delay;
  step(actor);
  actor.inputs.running_ns += delay;
  learn_of_resume(actor);
  sleep(actor, from_seconds(evidence.run.timeout_s) - delay);
  deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
  deliver(actor, serve(sent, {{1, 2}}));
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Properties, TheTimeForWhichALifeIsHeldBackIsNoPartOfAnAllowance) {
  const Sent sent = issue(actor, probe);
  restart_site(second);
  other = restore(other);
  learn_of_resume(other);
  actor = restore(actor);
  sleep(actor, second);
  evidence.lives[0][1].released = now;
  learn_of_resume(actor);
  sleep(actor, from_seconds(evidence.run.timeout_s) - second);
  deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
  deliver(actor, serve(sent, {{1, 2}}));
  EXPECT_THAT(verdict(), ElementsAre("P12"));
}

TEST_F(Properties, NorIsAReplayWhateverTheNodeSaysOfItsRelease) {
  const Sent sent = issue(actor, probe);
  const Actor checkpoint = actor;
  step(actor);
  step(actor);
  restart_site(second);
  other = restore(other);
  learn_of_resume(other);
  actor = restore(checkpoint);
  evidence.lives[0][1].released = now;
  now += second;
  step(actor);
  step(actor);
  actor.inputs.running_ns += second;
  learn_of_resume(actor);
  sleep(actor, from_seconds(evidence.run.timeout_s) - second);
  deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
  deliver(actor, serve(sent, {{1, 2}}));
  EXPECT_THAT(verdict(), ElementsAre("P12"));
}

TEST_F(Properties, NorIsAReplayThatACrashCutsShort) {
  const Sent sent = issue(actor, probe);
  const Actor checkpoint = actor;
  step(actor);
  step(actor);
  restart_site(second);
  other = restore(other);
  learn_of_resume(other);
  actor = restore(checkpoint);
  evidence.lives[0][1].released = now;
  now += second;
  step(actor);
  step(actor);
  evidence.lives[0][1].closed = now;
  actor = restore(actor);
  actor.inputs.running_ns += second;
  learn_of_resume(actor);
  sleep(actor, from_seconds(evidence.run.timeout_s) - second);
  deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
  deliver(actor, serve(sent, {{1, 2}}));
  EXPECT_THAT(verdict(), ElementsAre("P12"));
}

TEST(FirstLives, LateStampsDoNotMakeATimeoutEarly) {
  Stage stage(1);
  const Time connected = stage.now;
  Actor actor = stage.start(0);
  const Sent sent = stage.issue(actor, probe);
  stage.sleep(actor, second);
  TracedLife& late = stage.evidence.lives[0][0];
  late.opened = stage.now;
  for (Message& message : late.messages) message.time = stage.now;
  late.late_stamps = late.messages.size();
  late.connected_after = connected;
  stage.sleep(actor, second);
  stage.deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
  EXPECT_FALSE(stage.broken().contains("P12"));

  late.connected_after = late.opened - millisecond;
  EXPECT_TRUE(stage.broken().contains("P12")) << "the connection's time still bounds it";
}

TEST_F(Properties, ATimeoutMustFireWhileAServerIsDown) {
  evidence.run.faults.push_back({"pause", now, now + 10 * second, {}, {"ledger-0"}});
  const Sent sent = issue(actor, probe);
  sleep(actor, 10 * second);
  deliver(actor, serve(sent, {{1, 1}}));
  EXPECT_THAT(verdict(), ElementsAre("P12"));
}

TEST_F(Properties, ATimeoutMustFireOnlyOnceTheCommandHasStoppedItsServer) {
  const Time began = now;
  evidence.run.faults.push_back({"stop_servers", now, now + 10 * second, {}, {"ledger-0"}});
  const Sent sent = issue(actor, probe);
  sleep(actor, 10 * second);
  deliver(actor, serve(sent, {{1, 1}}));

  evidence.run.faults[0].confirmed = began + 2 * second;
  EXPECT_TRUE(verdict().contains("P12"));
  evidence.run.faults[0].confirmed = began + 4 * second;
  EXPECT_FALSE(broken().contains("P12"));
}

TEST_F(Properties, AReplicatedServerThatIsSlowToDieIsSilentForThirtySecondsAtMost) {
  const Time began = now;
  evidence.run.replicated.insert("ledger-0");
  evidence.run.faults.push_back({"restart_servers", now, now + 40 * second, {}, {"ledger-0"}});
  const Sent sent = issue(actor, probe);
  sleep(actor, 40 * second);
  deliver(actor, serve(sent, {{1, 1}}));
  evidence.run.deaths = {{"ledger-0", {began, began + 40 * second}}};
  EXPECT_TRUE(verdict().contains("P12"));

  evidence.run.faults[0].end = began + 12 * second;
  evidence.run.deaths = {{"ledger-0", {began, began + 12 * second}}};
  EXPECT_FALSE(broken().contains("P12"));
  evidence.run.deaths = {{"ledger-0", {began, began + second}}, {"queue-0", {began, now}}};
  EXPECT_TRUE(broken().contains("P12"));
}

TEST_F(Properties, ATimeoutMustFireWhileServersAloneAreOffInSeveralRacks) {
  evidence.run.machines.push_back({"machine-1-ledger-0", "rack-1", {"ledger-0"}});
  evidence.run.machines.push_back({"machine-2-queue-0", "rack-2", {"queue-0"}});
  evidence.run.faults.push_back(
      {"pause", now, now + 10 * second, {"machine-1-ledger-0", "machine-2-queue-0"}});
  const Sent sent = issue(actor, probe);
  sleep(actor, 10 * second);
  deliver(actor, serve(sent, {{1, 1}}));
  EXPECT_THAT(verdict(), ElementsAre("P12"));
}

TEST_F(Properties, TwoProcessesMayNotHoldOneLease) {
  call(actor, acquire, {{1}});
  sleep(actor, 11 * second);
  call(other, acquire, {{2}});
  EXPECT_THAT(verdict(), ElementsAre("P13"));
}

TEST_F(Properties, ALeasePassesOnAfterItsTermAndMayNotBeKeptLonger) {
  call(actor, acquire, {{1}});
  call(other, acquire, {.error = EAGAIN});
  sleep(actor, 13 * second);
  call(other, acquire, {{2}});
  EXPECT_THAT(broken(), Not(Contains("P13")));
  sleep(actor, 13 * second);
  call(actor, acquire, {.error = EAGAIN});
  EXPECT_THAT(verdict(), ElementsAre("P13"));
}

constexpr trace::Issue renew{.op = Op::lease_renew, .server = ledger, .handle = 3, .token = 1};

TEST_F(Properties, ARenewalThatWasMadeInTimeKeepsItsLeaseWhileItWaits) {
  call(actor, acquire, {{1}});
  sleep(actor, 11 * second);
  const Sent renewal = issue(actor, renew);
  sleep(actor, 3 * second);
  call(other, acquire, {.error = EAGAIN});
  deliver(actor, serve(renewal, {}));
  EXPECT_THAT(broken(), Not(Contains("P13")));
}

TEST_F(Properties, OneThatWasMadeTooLateDoesNot) {
  call(actor, acquire, {{1}});
  sleep(actor, 13 * second);
  const Sent renewal = issue(actor, renew);
  call(other, acquire, {.error = EAGAIN});
  deliver(actor, serve(renewal, {.error = ENOLCK}));
  EXPECT_THAT(broken(), Contains("P13"));
}

TEST_F(Properties, NorDoesOneWhoseHolderThenWasDownForATerm) {
  call(actor, acquire, {{1}});
  const Sent renewal = issue(actor, renew);
  evidence.lives[0].back().closed = now;
  sleep(other, 14 * second);
  call(other, acquire, {.error = EAGAIN});
  actor = restore(actor);
  learn_of_resume(actor);
  deliver(actor, serve(renewal, {}));
  EXPECT_THAT(broken(), Contains("P13"));
}

/// A lease of 12 s is granted. After 8 s its holder makes a renewal, which waits for 2 s for a log
/// that never takes it.
class UndoneRenewals : public Properties {
 public:
  bool is_held_too_long(Time after_crash) {
    call(actor, acquire, {{1}});
    sleep(actor, 8 * second);
    const Actor checkpoint = actor;
    std::ignore = issue(actor, renew);
    sleep(actor, 2 * second);
    evidence.lives[0].back().closed = now;
    actor = restore(checkpoint);
    learn_of_resume(actor);
    sleep(actor, after_crash);
    call(other, acquire, {.error = EAGAIN});
    return broken().contains("P13");
  }
};

TEST_F(UndoneRenewals, KeepTheLeaseForATermAfterTheirLifesEnd) {
  EXPECT_FALSE(is_held_too_long(11 * second));
}

TEST_F(UndoneRenewals, AndNoLongerThoughTheNextLifeRuns) {
  EXPECT_TRUE(is_held_too_long(13 * second));
}

/// A lease of 12 s is granted, and its holder makes a renewal at once.
class WaitingRenewals : public Properties {
 public:
  WaitingRenewals() {
    call(actor, acquire, {{1}});
    renewal = issue(actor, renew);
  }

  void strike(const char* kind, const char* machine, Time length) {
    evidence.run.faults.push_back({kind, now, now + length, {machine}});
  }

  bool is_kept_too_long(Time wait) {
    sleep(other, wait);
    call(other, acquire, {.error = EAGAIN});
    if (evidence.lives[0].back().closed < now) {
      actor = restore(actor);
      learn_of_resume(actor);
    }
    deliver(actor, serve(renewal, {}));
    return broken().contains("P13");
  }

  Sent renewal;
};

TEST_F(WaitingRenewals, AHolderThatIsPausedForATermLosesItsLease) {
  strike("pause", "machine-0", 15 * second);
  EXPECT_TRUE(is_kept_too_long(20 * second));
}

TEST_F(WaitingRenewals, SoDoesOneThatIsCutOff) {
  strike("cut_off", "machine-0", 15 * second);
  EXPECT_TRUE(is_kept_too_long(20 * second));
}

TEST_F(WaitingRenewals, OneThatIsBackWithinTheTermKeepsIt) {
  strike("cut_off", "machine-0", 11 * second);
  EXPECT_FALSE(is_kept_too_long(30 * second));
}

TEST_F(WaitingRenewals, AStallKeepsADeadHoldersRenewalInTheQueue) {
  strike("stall_disk", "machine-2", 20 * second);
  evidence.lives[0].back().closed = now;
  EXPECT_FALSE(is_kept_too_long(20 * second));
}

TEST_F(WaitingRenewals, ButOnlyUntilItEnds) {
  strike("stall_disk", "machine-2", 2 * second);
  evidence.lives[0].back().closed = now;
  EXPECT_TRUE(is_kept_too_long(20 * second));
}

/// A lease of 12 s is granted, and renewed after a restart of its server.
class LateRenewals : public Properties {
 public:
  LateRenewals() { call(actor, acquire, {{1}}); }

  /// Some other write to the same server.
  Sent issue_write() { return issue(other, acquire); }
  void refuse(const Sent& write) { deliver(other, serve(write, {.error = EINVAL})); }

  void restart_server() {
    now += millisecond;
    evidence.run.faults.push_back({"restart_servers", now, now, {}, {"ledger-0"}});
    evidence.run.launches.push_back({"ledger-0", now});
    begin_incarnation(disk(ledger));
  }

  bool renewal_is_late() {
    call(actor, {.op = Op::lease_renew, .server = ledger, .handle = 3, .token = 1}, {});
    return broken().contains("P13");
  }
};

TEST_F(LateRenewals, AHangThatACrashEndsDoesNotCount) {
  sleep(actor, 11 * second);
  const Sent waiting = issue_write();
  sleep(actor, 3 * second);
  restart_server();
  refuse(waiting);
  EXPECT_FALSE(renewal_is_late());
}

TEST_F(LateRenewals, TheTimeBeforeAndAfterAHangCounts) {
  sleep(actor, 11 * second);
  const Sent waiting = issue_write();
  sleep(actor, 3 * second);
  restart_server();
  refuse(waiting);
  refuse(issue_write());
  sleep(actor, 2200 * millisecond);
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(LateRenewals, IdleTimeBeforeACrashCounts) {
  sleep(actor, 14 * second);
  restart_server();
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(LateRenewals, AHangWithoutACrashCounts) {
  const Sent waiting = issue_write();
  sleep(actor, 14 * second);
  refuse(waiting);
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(LateRenewals, AWriteThatNewerOnesPassedShowsNoHang) {
  const Sent waiting = issue_write();
  sleep(actor, 14 * second);
  call(actor, acquire, {.error = EINVAL});
  restart_server();
  refuse(waiting);
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(LateRenewals, AWriteThatAFaultHeldUpShowsNoHang) {
  const Sent waiting = issue_write();
  evidence.run.faults.push_back({"cut_off", now, now + 14 * second, {"machine-0"}});
  sleep(actor, 14 * second);
  restart_server();
  refuse(waiting);
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(LateRenewals, AStopByTheLabExcusesOnlyItsOwnLengthAndServer) {
  evidence.run.freezes = {{"ledger-0", {now + second, now + 2 * second}}};
  sleep(actor, 12900 * millisecond);
  EXPECT_FALSE(renewal_is_late());
  evidence.run.freezes[0].server = "queue-0";
  EXPECT_TRUE(broken().contains("P13"));
  evidence.run.freezes[0].server = "ledger-0";
  evidence.run.freezes[0].span.until -= second / 2;
  EXPECT_TRUE(broken().contains("P13"));
}

TEST_F(LateRenewals, TwoRestartsInARowGiveOneGrace) {
  sleep(actor, 13500 * millisecond);
  restart_server();
  restart_server();
  EXPECT_TRUE(renewal_is_late());
}

/// The server is replicated, and moves with no recorded fault.
class RenewalsAfterAMove : public LateRenewals {
 public:
  RenewalsAfterAMove() { evidence.run.replicated.insert("ledger-0"); }

  void move_server() { begin_incarnation(disk(ledger)); }
};

TEST_F(RenewalsAfterAMove, AFailoverThatNobodySawDoesNotCount) {
  sleep(actor, 13500 * millisecond);
  move_server();
  EXPECT_FALSE(renewal_is_late());
}

TEST_F(RenewalsAfterAMove, NorDoesAWritesWaitForTheNewIncarnation) {
  sleep(actor, 11 * second);
  const Sent waiting = issue_write();
  sleep(actor, 8 * second);
  move_server();
  refuse(waiting);
  EXPECT_FALSE(renewal_is_late());
}

TEST_F(RenewalsAfterAMove, AServerThatKeepsRestartingItselfAddsOnlySoMuch) {
  for (int i = 0; i < 12; ++i) {
    sleep(actor, 2 * second);
    move_server();
    refuse(issue_write());
  }
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(RenewalsAfterAMove, AMoveOnSlowDisksMayTakeUpToTheDeadline) {
  evidence.run.faults.push_back({"slow_disk", now, now + 60 * second, {"machine-2"}});
  for (const auto& [wait_s, is_late] : {std::pair(40, false), {44, true}}) {
    const Sent waiting = issue_write();
    sleep(actor, wait_s * second);
    move_server();
    refuse(waiting);
    EXPECT_EQ(renewal_is_late(), is_late);
  }
}

TEST_F(RenewalsAfterAMove, IdleTimeBeforeItCounts) {
  sleep(actor, 14500 * millisecond);
  move_server();
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(RenewalsAfterAMove, SoDoesTheWaitOfAWriteThatAFaultHeldUp) {
  const Sent waiting = issue_write();
  evidence.run.faults.push_back({"cut_off", now, now + 15 * second, {"machine-0"}});
  sleep(actor, 15 * second);
  move_server();
  refuse(waiting);
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(RenewalsAfterAMove, ARecordedCrashExcusesNoMoreThanForAPinnedServer) {
  sleep(actor, 13500 * millisecond);
  restart_server();
  EXPECT_TRUE(renewal_is_late());
}

/// The other's node commits nothing for 3 s, and then a power cut undoes its write.
class UndoneWrites : public LateRenewals {
 public:
  void cut_during_a_hang(Time idle = 11 * second) {
    sleep(actor, idle);
    const Actor checkpoint = other;
    issue_write();
    hang = {now, now + 4 * second};
    sleep(actor, 3 * second);
    restart_site(second);
    other = checkpoint;
    resume_both();
  }

  void record_stall(const std::string& machine) {
    evidence.run.faults.push_back({"stall_disk", hang.from, hang.until, {machine}});
  }

  Span hang;
};

TEST_F(UndoneWrites, ShowAHangOfNodesAndServersTogether) {
  cut_during_a_hang();
  EXPECT_FALSE(renewal_is_late());
}

TEST_F(UndoneWrites, ShowNoHangIfOnlyTheNodeIsKnownToHaveStalled) {
  cut_during_a_hang();
  record_stall("machine-0");
  EXPECT_TRUE(renewal_is_late());
  record_stall("machine-2");
  EXPECT_THAT(broken(), Not(Contains("P13")));
}

TEST_F(UndoneWrites, ShowNoHangIfTheirLifeEndedBeforeTheCut) {
  cut_during_a_hang();
  evidence.lives[1][0].closed = hang.from + second;
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(UndoneWrites, ExcuseNoTimeBeforeThem) {
  cut_during_a_hang(14 * second);
  EXPECT_TRUE(renewal_is_late());
}

TEST_F(UndoneWrites, ExcuseNoSecondHolder) {
  cut_during_a_hang(5 * second);
  call(other, acquire, {{2}});
  EXPECT_THAT(broken(), Contains("P13"));
}

TEST_F(UndoneWrites, ExcuseNoFormerHolder) {
  cut_during_a_hang();
  call(other, acquire, {{2}});
  EXPECT_THAT(broken(), Not(Contains("P13")));
  EXPECT_TRUE(renewal_is_late());
}

class Upgrades : public Properties {
 public:
  Upgrades() {
    evidence.run.upgrades.push_back({now, now});
    other = upgraded(other);
  }

  Actor upgraded(const Actor& old) {
    Actor successor = restore(old);
    ++successor.inputs.resumes;
    step(successor, {.flags = trace::Step::upgraded | trace::Step::resumed});
    return successor;
  }
};

TEST_F(Upgrades, OneForEachProcessBreaksNothing) {
  actor = upgraded(actor);
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Upgrades, AProcessThatIsLeftOutBreaksP9) { EXPECT_THAT(verdict(), ElementsAre("P9")); }

TEST_F(Upgrades, AnOldProgramThatRunsOnBreaksP4EvenWithNoEffect) {
  Actor old = std::exchange(actor, upgraded(actor));
  step(old);
  EXPECT_THAT(verdict(), ElementsAre("P4"));
}

}  // namespace
}  // namespace perdure::lab::check
