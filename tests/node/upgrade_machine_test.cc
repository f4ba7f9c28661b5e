#include "node/upgrade_machine.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

namespace perdure::node {
namespace {

using Phase = UpgradePhase;
using Input = UpgradeInput;
using Step = UpgradeStep;

/// What the steps do to the two programs.
struct Site {
  Phase phase = Phase::none;
  bool old_runs = true;
  bool old_is_kept = true;
  bool new_runs = false;
  bool new_has_changed = false;
  bool is_over = false;

  friend auto operator<=>(const Site&, const Site&) = default;
};

Site after(Site site, Input input) {
  const Step step = next_step(site.phase, input);
  site.new_has_changed |= site.new_runs && input == Input::change;
  if (step == Step::record_request) site.phase = Phase::asked;
  if (step == Step::cancel) site.phase = Phase::none;
  if (step == Step::record_point) site = {Phase::reached, false};
  if (step == Step::start_successor) site.phase = Phase::on_trial;
  if (step == Step::commit) site.phase = Phase::committed;
  site.new_runs |= step == Step::start_successor;
  site.old_is_kept &= step != Step::commit && step != Step::finish;
  if (step == Step::kill) {
    EXPECT_TRUE(site.old_runs);
  }
  if (step == Step::go_back || step == Step::end_trial) {
    EXPECT_TRUE(site.old_is_kept && !site.new_has_changed);
    site = {};
  }
  site.is_over = step == Step::finish || step == Step::give_up || step == Step::cut_watch;
  return site;
}

TEST(UpgradeMachine, NoOrderOfInputsRunsBothProgramsOrGoesBackAfterAChange) {
  std::set<Site> seen{Site{}};
  std::set<Phase> phases;
  for (std::vector<Site> open{Site{}}; !open.empty();) {
    const Site site = open.back();
    open.pop_back();
    phases.insert(site.phase);
    EXPECT_FALSE(site.old_runs && site.new_runs);
    EXPECT_FALSE(site.new_has_changed && site.old_is_kept);
    if (site.is_over) {
      EXPECT_FALSE(site.old_is_kept);
      continue;
    }
    for (int input = 0; input <= static_cast<int>(Input::failure); ++input) {
      const Site next = after(site, static_cast<Input>(input));
      if (seen.insert(next).second) open.push_back(next);
    }
  }
  EXPECT_EQ(phases.size(), 5);
}

TEST(UpgradeMachine, OnceThePointIsRecordedEveryReviewGoesOnAndNoCommandUndoesIt) {
  for (const Input review : {Input::no_news, Input::success, Input::failure}) {
    EXPECT_EQ(next_step(Phase::reached, review), Step::start_successor);
  }
  for (const Phase phase : {Phase::reached, Phase::on_trial, Phase::committed}) {
    EXPECT_EQ(next_step(phase, Input::withdrawal), Step::none);
    EXPECT_EQ(next_step(phase, Input::request), Step::none);
  }
}

TEST(UpgradeMachine, OneThatWaitsAtItsPointIsNeverOverdue) {
  for (int number = 0; number <= static_cast<int>(Input::failure); ++number) {
    const auto input = static_cast<Input>(number);
    EXPECT_EQ(next_step(Phase::held, input),
              input == Input::overdue ? Step::none : next_step(Phase::asked, input));
  }
  EXPECT_EQ(next_step(Phase::asked, Input::overdue), Step::kill);
}

TEST(UpgradeMachine, OneThatHasStoppedAtItsPointIsEndedAndNothingElse) {
  for (int number = 0; number <= static_cast<int>(Input::failure); ++number) {
    const auto input = static_cast<Input>(number);
    EXPECT_EQ(next_step(Phase::stopped, input), input >= Input::no_news ? Step::end : Step::none);
  }
}

}  // namespace
}  // namespace perdure::node
