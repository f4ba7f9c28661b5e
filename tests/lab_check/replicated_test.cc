// What a lost machine excuses for a pinned server, and does not for a replicated one.

#include <gmock/gmock.h>

#include "lab/check/figures/figures.h"
#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;
using trace::Op;

constexpr trace::Issue probe{.op = Op::probe, .server = ledger, .handle = 3};
constexpr trace::Issue read{.op = Op::read, .flags = trace::Issue::offered, .server = storage};

/// The servers' machine is off for 40 s from now.
class LostMachine : public ::testing::Test, public Stage {
 public:
  LostMachine() : Stage(1), actor(start(0)) {
    evidence.run.resume_from = now;
    evidence.run.faults.push_back(
        {.kind = "power_cut", .start = now, .end = now + 40 * second, .machines = {"machine-2"}});
  }

  void replicate(bool ran_there = true) {
    for (const std::string& server : evidence.run.machines[2].servers) {
      evidence.run.replicated.insert(server);
      if (ran_there) evidence.run.faults[0].hosted[server] = "machine-2";
    }
  }

  std::set<std::string> verdict_on_probe(Time wait, const Reply& reply) {
    const Sent sent = issue(actor, probe);
    sleep(actor, wait);
    deliver(actor, serve(sent, reply));
    step(actor, {.flags = trace::Step::drained});
    return broken();
  }

  /// Ten calls are due each second. Those of the first 2 s wait for its end.
  nlohmann::ordered_json figures_after_pause() {
    std::vector<Sent> waiting;
    for (int i = 0; i < 20; ++i) {
      sleep(actor, 99 * millisecond);
      waiting.push_back(issue(actor, read));
    }
    sleep(actor, 60 * millisecond);
    for (const Sent& sent : waiting) deliver(actor, serve(sent, {{0}}));
    for (int i = 0; i < 700; ++i) {
      call(actor, read, {{0}});
      sleep(actor, 98 * millisecond);
    }
    evidence.run.load.until = now;
    step(actor, {.flags = trace::Step::drained});
    const History history(evidence);
    return figures_of(history, Measurements(history));
  }

  Actor actor;
};

TEST_F(LostMachine, APinnedServerMayWaitForItsReturn) {
  EXPECT_THAT(verdict_on_probe(41 * second, {{2, 1}}), Not(Contains("P10")));
}

TEST_F(LostMachine, AReplicatedServerMayNot) {
  replicate();
  EXPECT_THAT(verdict_on_probe(41 * second, {{2, 1}}), ElementsAre("P10"));
}

TEST_F(LostMachine, AWipedDiskMakesOnlyAPinnedServersHandlesStale) {
  evidence.run.faults.push_back({"wipe_disk", now, now, {"machine-2"}});
  EXPECT_THAT(verdict_on_probe(second, {.error = ESTALE}), IsEmpty());
  replicate();
  EXPECT_THAT(broken(), ElementsAre("P7"));
}

TEST_F(LostMachine, FullServiceWaitsForAServerThatItStruckAndTheResumeDoesNot) {
  replicate();
  const auto figures = figures_after_pause();
  EXPECT_EQ(figures["resume_s"], 0.0);
  // A window of about 300 calls may have three slow ones, so the last three of the twenty.
  EXPECT_EQ(figures["full_service_s"], 1.7);
}

TEST_F(LostMachine, BothWaitForAServerThatWasOnlyListedThere) {
  replicate(false);
  const auto figures = figures_after_pause();
  EXPECT_EQ(figures["resume_s"], 1.7);
  EXPECT_EQ(figures["full_service_s"], 1.7);
}

}  // namespace
}  // namespace perdure::lab::check
