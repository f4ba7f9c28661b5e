#include <gtest/gtest.h>

#include "fleet/state.h"
#include "tests/fleet/model.h"

namespace perdure::fleet {
namespace {

using State = Member::State;

class BadRelease : public ::testing::TestWithParam<Manner> {};
INSTANTIATE_TEST_SUITE_P(FleetRules, BadRelease,
                         ::testing::Values(fails_at_once, fails_on_a_job, exits_with_0));

TEST_P(BadRelease, ReachesOnlyTheFirstProcessesAndTheyGoBack) {
  for (int seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    const std::uint64_t proven = model.apply(good, 20);
    model.run(100);
    model.has_jobs = false;

    const std::uint64_t bad = model.apply(GetParam(), 30);
    model.run(100);
    model.has_jobs = true;
    model.run(100);

    EXPECT_EQ(model.fleet.phase(), Fleet::FAILED);
    EXPECT_LT(*model.given.at(bad).rbegin(), Model::canaries);
    for (const auto& [index, member] : model.members) EXPECT_EQ(member.release, proven);
    model.has_jobs = false;
    model.undo();
    model.run(100);
    model.expect_converged_on(proven);
  }
}

TEST(FleetRules, AReleaseIsNotProvenByScalingToNothing) {
  Model model(1);
  const std::uint64_t proven = model.apply(good, 10);
  model.run(100);
  model.has_jobs = false;
  const std::uint64_t untried = model.apply(fails_on_a_job, 10);
  scale(model.fleet, 0);
  model.run(100);

  scale(model.fleet, 10);
  model.run(100);

  EXPECT_EQ(model.fleet.phase(), Fleet::FIRST);
  EXPECT_EQ(model.members[1].release, untried);
  EXPECT_EQ(model.members[2].release, proven);
}

TEST(FleetRules, NoMoreThanABatchIsUpgradedAtOnce) {
  for (int seed = 0; seed < 50 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    model.apply(good, 40);
    model.run(100);

    const std::uint64_t next = model.apply(good, 40, 5);
    model.run(800);

    EXPECT_EQ(model.most_upgrading, 5);
    model.expect_converged_on(next);
  }
}

void give_any_command(Model& model, std::mt19937& chance) {
  const std::uint32_t number = chance() % 16;
  const bool is_live = !model.fleet.revisions().empty() && !model.fleet.is_removed();
  switch (chance() % 12) {
    case 0:
    case 1:
      return model.undo();
    case 2:
      return model.undo(number / 2);
    case 3:
    case 4:
      return is_live ? scale(model.fleet, number) : model.start_stranger(number);
    case 5:
      return model.remove();
    case 6:
      return model.pause(number / 4);
    case 7:
      return model.one_in(4) ? model.lose_home() : model.resume_all();
    default:
      model.apply(model.one_in(2) ? good : static_cast<Manner>(chance() % manners), number);
  }
}

TEST(FleetRules, AfterAnyCommandsAGoodReleaseIsRolledOut) {
  for (int seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    std::mt19937 chance(seed);
    for (std::uint32_t index = 0; index < seed % 3 * 3U; ++index) model.start_stranger(index);
    for (int command = 0; command < 24; ++command) {
      give_any_command(model, chance);
      model.has_jobs = !model.one_in(3);
      model.is_server_down = model.one_in(8);
      if (model.one_in(8)) model.members[chance() % 16].is_hung = true;
      model.run(static_cast<int>(chance() % (model.one_in(4) ? 150 : 15)));
    }
    model.has_jobs = true;
    model.is_server_down = false;
    model.resume_all();
    model.run(20);

    const std::uint64_t last = model.apply(good, 10);
    model.run(1000);

    model.expect_converged_on(last);
  }
}

TEST(FleetRules, ARepeatedUndoDoesNothingAndALaterOneDoesNotReturnToWhatWasUndone) {
  Model model(1);
  const std::uint64_t first = model.apply(good, 4);
  model.run(100);
  model.apply(good, 4);
  model.run(200);

  model.undo();
  model.undo();
  EXPECT_EQ(present(model.fleet).number(), 3);
  model.apply(fails_at_once, 4);
  model.run(200);
  model.undo();
  model.run(200);

  model.expect_converged_on(first);
}

TEST(FleetRules, AnUndoByNumberGoesForwardAgainAndCanItselfBeUndone) {
  Model model(1);
  const std::uint64_t first = model.apply(good, 4);
  model.run(100);
  const std::uint64_t second = model.apply(good, 4);
  model.run(200);
  model.has_jobs = false;
  model.undo();
  model.run(200);

  model.undo(2);
  model.run(200);
  model.expect_converged_on(second);
  model.undo();
  model.run(200);

  model.expect_converged_on(first);
}

TEST(FleetRules, AfterAFirstReleaseThatFailedTheNextStillTakesBothSteps) {
  Model model(1);
  model.has_jobs = false;
  model.apply(fails_at_once, 8);
  model.run(100);
  ASSERT_EQ(model.fleet.phase(), Fleet::FAILED);

  const std::uint64_t untried = model.apply(fails_on_a_job, 12);
  model.run(200);

  EXPECT_EQ(model.fleet.phase(), Fleet::FIRST);
  EXPECT_EQ(model.given.at(untried).size(), Model::canaries);
}

TEST(FleetRules, AnApplyDuringARemovalBeginsANewFleetAndTheOldProgramsStillStop) {
  Model model(1);
  model.apply(good, 6);
  model.run(100);
  model.has_jobs = false;
  model.apply(fails_on_a_job, 6);
  model.run(100);

  model.remove();
  const std::uint64_t fresh = model.apply(good, 6);
  model.run(200);

  EXPECT_EQ(model.fleet.revisions_size(), 1);
  model.expect_converged_on(fresh);
}

TEST(FleetRules, ARemovalStopsTheAdoptedEvenIfNoSliceHadHeardOfTheFleet) {
  for (const int rounds : {0, 100}) {
    Model model(1);
    model.has_jobs = false;
    for (std::uint32_t index = 0; index < 6; ++index) model.start_stranger(index);
    model.apply(good, 5);
    model.run(rounds);

    model.remove();
    model.run(100);

    for (const auto& [index, member] : model.members)
      EXPECT_EQ(member.state, index < 5 ? State::exited : State::running) << index;
  }
}

TEST(FleetRules, AFleetThatFollowsALostOneReachesEveryShard) {
  Model model(1);
  model.apply(good, 12);
  model.run(100);

  model.lose_home();
  const std::uint64_t next = model.apply(good, 1);
  model.run(300);

  model.expect_converged_on(next);
}

TEST(FleetRules, AMemberThatIsNotRestartedIsDeadUnlessItHasSucceeded) {
  Model model(1);
  const std::uint64_t release = model.apply(good, 1);
  model.run(100);
  const auto state_with = [&](const Member& member) {
    Report report;
    add_to(report, model.fleet.plan(), "w", 0, member);
    return state_of(model.fleet, report);
  };

  EXPECT_EQ(state_with({.state = State::exited, .release = release, .has_succeeded = true}),
            "converged");
  EXPECT_EQ(state_with({.state = State::exited, .release = release}), "degraded");
  EXPECT_EQ(state_with({.state = State::exited, .release = release, .is_killed = true}),
            "degraded");
  EXPECT_EQ(state_with({.state = State::running, .release = release, .is_unreachable = true}),
            "degraded");
}

TEST(FleetRules, AMemberThatIsKilledInItsWatchAndStaysDeadHasFailed) {
  Model model(1);
  const std::uint64_t release = model.apply(good, 1);
  const Plan& plan = model.fleet.plan();
  for (const bool is_young : {true, false}) {
    Report report;

    add_to(report, plan, "w", 0,
           {.state = State::exited,
            .release = release,
            .rollout = plan.rollout(),
            .is_young = is_young,
            .is_killed = true});

    EXPECT_EQ(report.failures(), is_young ? 1 : 0);
  }
}

TEST(FleetRules, TheNoteOfAnEarlierReleaseStillSaysWhatWasProvenAndWhatWasUndone) {
  Model model(1);
  model.apply(good, 4);
  model.run(100);
  model.apply(good, 4);
  model.run(200);
  model.undo();
  model.apply(fails_at_once, 4);
  model.run(200);
  Fleet old = model.fleet;
  old.clear_has_trust();
  old.set_old_proven(old.plan().fallback());
  for (Revision& revision : *old.mutable_revisions()) revision.clear_trust();

  derive_trust(old);

  EXPECT_EQ(old.SerializeAsString(), model.fleet.SerializeAsString());
}

TEST(FleetRules, AnUndoSkipsTheProcessesThatNeverLeftItsRelease) {
  Model model(1, 240);
  const std::uint64_t proven = model.apply(good, 4000, 1);
  model.run(100);
  model.has_jobs = false;
  model.apply(good, 4000);
  model.run(60);

  model.undo();
  model.run(100);

  model.expect_converged_on(proven);
}

}  // namespace
}  // namespace perdure::fleet
