// The home shard's rules and the slices' together, on members that are only their states. Plans
// reach each slice late, and commands come at any time.

#include <gtest/gtest.h>

#include <random>

#include "fleet/member.h"
#include "fleet/names.h"
#include "fleet/rollout.h"

namespace perdure::fleet {
namespace {

using State = Member::State;
using Upgrade = Member::Upgrade;

/// A release's ID says what its program does.
enum Manner : std::uint8_t { good, fails_at_once, fails_on_a_job, manners };
Manner manner_of(std::uint64_t release) { return static_cast<Manner>(release % manners); }

/// With what its upgrade asks for.
struct Process : Member {
  std::uint64_t next_release = 0;
  std::uint64_t next_rollout = 0;
};

class Model {
 public:
  explicit Model(std::uint64_t seed, std::uint32_t slices = 4) : chance_(seed), plans_(slices) {}

  Fleet fleet;
  std::map<std::uint32_t, Process> members;
  bool has_jobs = true;
  /// The members that each release has been given to.
  std::map<std::uint64_t, std::set<std::uint32_t>> given;
  std::size_t most_upgrading = 0;

  std::uint64_t apply(Manner manner, std::uint32_t count, std::uint32_t batch = 3) {
    Revision revision;
    revision.set_release(++releases_ * manners + manner);
    revision.set_count(count);
    revision.mutable_policy()->set_first(2);
    revision.mutable_policy()->set_jobs(5);
    revision.mutable_policy()->mutable_batch()->set_number(batch);
    add_revision(fleet, revision, chance_());
    return revision.release();
  }

  void undo() {
    if (const Revision* earlier = last_good_revision(fleet))
      add_revision(fleet, copy_of(fleet, *earlier), chance_());
  }

  bool one_in(int many) { return chance_() % many == 0; }

  void run(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      Report sum;
      for (std::uint32_t slice = 0; slice < plans_.size(); ++slice) {
        const bool is_reached = !one_in(4 * static_cast<int>(plans_.size()));
        if (is_reached) plans_[slice] = fleet.plan();
        Report report;
        for (std::uint32_t index = slice; index < highest(); index += plans_.size()) {
          if (!one_in(3)) review(plans_[slice], index);
          if (one_in(2)) live(members[index]);
          add_to(report, plans_[slice], "w", index, members[index]);
        }
        is_reached ? add_to(sum, report) : sum.set_silent(sum.silent() + 1);
      }
      const auto is_upgrading = [](const auto& entry) {
        return entry.second.upgrade == Upgrade::asked || entry.second.upgrade == Upgrade::watched;
      };
      most_upgrading =
          std::max<std::size_t>(most_upgrading, std::ranges::count_if(members, is_upgrading));
      if (!fleet.is_settled()) advance(fleet, sum, chance_());
    }
  }

  /// Exactly the members below the count run, and all with this release.
  void expect_converged_on(std::uint64_t release) {
    EXPECT_EQ(fleet.phase(), Fleet::DONE);
    EXPECT_TRUE(fleet.is_settled());
    for (std::uint32_t index = 0; index < highest(); ++index) {
      const Process& member = members[index];
      EXPECT_EQ(member.state == State::running, index < fleet.plan().count()) << index;
      if (index >= fleet.plan().count()) continue;
      EXPECT_EQ(member.release, release) << index;
    }
  }

 private:
  [[nodiscard]] std::uint32_t highest() const {
    return std::max(fleet.reach(), members.empty() ? 0 : members.rbegin()->first + 1);
  }

  void review(const Plan& plan, std::uint32_t index) {
    Process& member = members[index];
    const std::uint64_t wanted = wanted_release(plan, index);
    const Step step = next_step(plan, index, member, true);
    switch (step) {
      case Step::start:
        ASSERT_TRUE(member.state == State::absent || member.state == State::exited);
        given[wanted].insert(index);
        member = {{.state = State::starting, .release = wanted, .rollout = plan.rollout()}};
        return;
      case Step::restart:
        member.state = State::restarting;
        return;
      case Step::ask_to_upgrade:
      case Step::ask_to_stop:
        ASSERT_NE(member.upgrade, Upgrade::watched);
        member.upgrade = Upgrade::asked;
        member.is_stop = step == Step::ask_to_stop;
        member.next_release = member.is_stop ? 0 : wanted;
        member.next_rollout = plan.rollout();
        member.upgrade_mark = member.is_stop ? 0 : mark_of(plan, wanted);
        if (!member.is_stop) given[wanted].insert(index);
        return;
      case Step::withdraw:
      case Step::abandon_watch:
        member.upgrade = Upgrade::none;
        return;
      case Step::kill:
        FAIL() << "one that works may hold a job";
      default:
        return;
    }
  }

  static void reach_point(Process& member) {
    if (member.is_stop) {
      member.state = State::exited;
      member.has_succeeded = true;
      member.upgrade = Upgrade::done;
    } else if (manner_of(member.next_release) == fails_at_once) {
      member.upgrade = Upgrade::failed;
      member.upgrade_failure = "it has failed on trial";
    } else {
      member = {{.state = State::running,
                 .release = member.next_release,
                 .rollout = member.next_rollout,
                 .upgrade = Upgrade::watched,
                 .upgrade_mark = member.upgrade_mark}};
    }
  }

  void live(Process& member) const {
    if (member.state == State::absent || member.state == State::exited) return;
    if (member.upgrade == Upgrade::asked) return reach_point(member);
    if (member.upgrade == Upgrade::watched) {
      member.upgrade = Upgrade::done;
      return;
    }
    const Manner manner = manner_of(member.release);
    const bool was_running = member.state == State::running;
    member.state = State::running;
    member.is_young = !was_running;
    if (!was_running) return;
    if (manner == fails_at_once || (manner == fails_on_a_job && has_jobs)) {
      member.state = State::restarting;
      member.failure = "it has failed";
    } else if (has_jobs) {
      ++member.jobs;
    }
  }

  std::mt19937_64 chance_;
  std::vector<Plan> plans_;
  std::uint64_t releases_ = 0;
};

class BadRelease : public ::testing::TestWithParam<Manner> {};
INSTANTIATE_TEST_SUITE_P(FleetRules, BadRelease, ::testing::Values(fails_at_once, fails_on_a_job));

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
    EXPECT_LT(*model.given.at(bad).rbegin(), 2);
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
    model.run(400);

    EXPECT_EQ(model.most_upgrading, 5);
    model.expect_converged_on(next);
  }
}

TEST(FleetRules, AfterAnyCommandsAGoodReleaseIsRolledOut) {
  for (int seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    std::mt19937 chance(seed);
    for (int command = 0; command < 16; ++command) {
      if (command == 0 || model.one_in(2)) {
        model.apply(static_cast<Manner>(chance() % manners), chance() % 16);
      } else {
        model.one_in(2) ? model.undo() : scale(model.fleet, chance() % 16);
      }
      model.has_jobs = !model.one_in(3);
      model.run(static_cast<int>(chance() % 30));
      EXPECT_LE(model.fleet.revisions_size(), revisions_kept);
      EXPECT_TRUE(model.fleet.proven() == 0 ||
                  std::ranges::count(model.fleet.revisions(), model.fleet.proven(),
                                     &Revision::release) > 0);
    }
    model.has_jobs = true;

    const std::uint64_t last = model.apply(good, 10);
    model.run(300);

    model.expect_converged_on(last);
  }
}

TEST(FleetRules, AnUndoSkipsTheProcessesThatNeverLeftItsRelease) {
  Model model(1, 240);
  const std::uint64_t proven = model.apply(good, 4000, 1);
  model.run(60);
  model.has_jobs = false;
  model.apply(good, 4000);
  model.run(30);

  model.undo();
  model.run(60);

  model.expect_converged_on(proven);
}

}  // namespace
}  // namespace perdure::fleet
