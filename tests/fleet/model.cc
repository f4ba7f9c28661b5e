#include "tests/fleet/model.h"

#include <gtest/gtest.h>

#include "fleet/names.h"
#include "fleet/state.h"

namespace perdure::fleet {
namespace {

using State = Member::State;
using Upgrade = Member::Upgrade;
using Job = Model::Process::Job;
using Phase = node::UpgradePhase;
using Input = node::UpgradeInput;

/// In reviews. A job takes far fewer.
constexpr int kill_after = 60;

bool has_ended(const Member& member) {
  return member.state == State::absent || member.state == State::exited;
}

bool has_proven(const Fleet& fleet) {
  return std::ranges::count(fleet.revisions(), Revision::PROVEN, &Revision::trust) > 0;
}

void end(Model::Process& member) {
  member.state = State::exited;
  member.phase = Phase::none;
  member.job = Job::none;
  if (member.upgrade == Upgrade::asked)
    member.upgrade = member.is_stop ? Upgrade::done : Upgrade::none;
}

void go_back(Model::Process& member, Upgrade outcome) {
  EXPECT_NE(member.job, Job::paid);
  Member old = member.other;
  old.upgrade = outcome;
  old.upgrade_failure = "it has failed on trial";
  member = {old};
}

void start_successor(Model::Process& member) {
  const Member old = member;
  member = {member.other, Phase::on_trial};
  member.other = old;
  member.upgrade = Upgrade::watched;
  member.upgrade_mark = old.upgrade_mark;
}

/// What a node adds as it looks at one.
Member view_of(const Model::Process& member) {
  Member view = member;
  view.restarts_always = true;
  view.holds_job_on_trial = member.phase == Phase::on_trial && member.job != Job::none;
  view.is_at_point = member.phase == Phase::held;
  view.is_overdue = member.waited >= kill_after;
  return view;
}

}  // namespace

std::uint64_t Model::apply(Manner manner, std::uint32_t count, std::uint32_t batch) {
  ++commands_;
  Revision revision;
  revision.set_release(++releases_ * manners + manner);
  revision.set_count(count);
  revision.mutable_policy()->set_first(canaries);
  revision.mutable_policy()->set_jobs(5);
  revision.mutable_policy()->mutable_batch()->set_number(batch);
  if (fleet.revisions().empty() || fleet.is_removed()) exempt_.insert(revision.release());
  add_revision(fleet, revision, chance_());
  return revision.release();
}

void Model::undo(std::uint64_t number) {
  if (fleet.revisions().empty() || fleet.is_removed() || repeats_undo(fleet, number)) return;
  const Revision* earlier = number == 0 ? last_good_revision(fleet) : find_revision(fleet, number);
  if (earlier == nullptr) return;
  ++commands_;
  const std::uint64_t release = earlier->release();
  if (number != 0) banned_since_.erase(release);
  EXPECT_FALSE(banned_since_.contains(release)) << "an undo goes back to what was undone";
  if (!has_proven(fleet)) exempt_.insert(release);
  // An untried release must first pass its canaries, and the proven one is the fallback till then.
  const bool takes_over = earlier->trust() == Revision::PROVEN || !has_proven(fleet);
  if (number == 0 && release != fleet.plan().target() && takes_over)
    banned_since_[fleet.plan().target()] = commands_;
  add_revision(fleet, copy_of(fleet, *earlier, number != 0), chance_());
}

void Model::remove() {
  if (fleet.revisions().empty() || fleet.is_removed()) return;
  ++commands_;
  for (std::uint64_t number = 1; number <= releases_; ++number) {
    for (int manner = 0; manner < manners; ++manner)
      banned_since_.try_emplace(number * manners + manner, commands_);
  }
  fleet::remove(fleet);
}

void Model::lose_home() { fleet = {}; }

void Model::start_stranger(std::uint32_t index) {
  if (has_ended(members[index])) members[index] = {{.state = State::running}};
}

void Model::pause(std::uint32_t index) {
  Process& member = members[index];
  if (member.state != State::running) return;
  member.state = State::paused;
  if (member.phase == Phase::held) member.phase = Phase::asked;
}

void Model::resume_all() {
  for (auto& [index, member] : members) {
    if (member.state == State::paused) member.state = State::running;
  }
}

std::uint32_t Model::highest() const {
  return std::max(fleet.reach(), members.empty() ? 0 : members.rbegin()->first + 1);
}

void Model::tell(std::uint32_t slice) {
  Slice next;
  *next.mutable_plan() = fleet.plan();
  next.mutable_plan()->set_index(commands_);
  next.set_reach(fleet.reach());
  const std::uint32_t below = adopted_below(slices_[slice], next);
  for (std::uint32_t index = slice; index < below; index += slices_.size()) {
    Process& member = members[index];
    if (member.state != State::absent && !member.fleet) member.fleet = fleet.plan().fleet();
  }
  slices_[slice] = next;
}

void Model::run(int rounds) {
  for (int round = 0; round < rounds && !::testing::Test::HasFailure(); ++round) {
    Report sum;
    for (std::uint32_t slice = 0; slice < slices_.size(); ++slice) {
      const bool is_asked = !fleet.revisions().empty() && !fleet.is_settled() &&
                            (slice < fleet.reach() || fleet.is_reach_unknown());
      const bool is_silent = is_asked && one_in(4 * static_cast<int>(slices_.size()));
      if (is_asked && !is_silent) tell(slice);
      const Plan& plan = slices_[slice].plan();
      Report report;
      for (std::uint32_t index = slice; index < highest(); index += slices_.size()) {
        if (!one_in(3)) review(plan, index);
        if (one_in(2)) live(members[index]);
        add_to(report, plan, "w", index, view_of(members[index]));
      }
      if (is_silent) sum.set_silent(sum.silent() + 1);
      if (is_silent && slice >= fleet.reach()) sum.set_silent_beyond(sum.silent_beyond() + 1);
      if (!is_silent && (is_asked || slice < fleet.reach())) add_to(sum, report);
    }
    const auto is_upgrading = [](const auto& entry) { return entry.second.phase != Phase::none; };
    most_upgrading =
        std::max<std::size_t>(most_upgrading, std::ranges::count_if(members, is_upgrading));
    if (fleet.revisions().empty()) continue;
    check_state(sum);
    if (!fleet.is_settled()) advance(fleet, sum, chance_());
    if (fleet.is_removed() && fleet.is_settled()) {
      for (const auto& [index, member] : members)
        EXPECT_TRUE(has_ended(member) || !member.fleet) << index << " outlives its fleet";
      fleet = {};
    }
  }
}

void Model::check_state(const Report& sum) {
  EXPECT_LE(fleet.revisions_size(), revisions_kept);
  for (const Revision& revision : fleet.revisions()) {
    if (revision.trust() != Revision::PROVEN || exempt_.contains(revision.release())) continue;
    EXPECT_EQ(manner_of(revision.release()), good) << "a bad release is proven";
  }
  if (state_of(fleet, sum) != "converged") return;
  for (const auto& [index, member] : members) {
    if (index >= fleet.plan().count()) {
      EXPECT_TRUE(has_ended(member) || !member.fleet) << index << " is surplus";
    } else {
      EXPECT_TRUE(member.state == State::running || member.state == State::paused) << index;
      EXPECT_EQ(member.release, fleet.plan().target()) << index;
    }
  }
}

void Model::expect_converged_on(std::uint64_t release) {
  EXPECT_EQ(fleet.phase(), Fleet::DONE);
  EXPECT_TRUE(fleet.is_settled());
  for (std::uint32_t index = 0; index < highest(); ++index) {
    const Process& member = members[index];
    const bool is_wanted = index < fleet.plan().count();
    EXPECT_EQ(member.state == State::running && member.fleet, is_wanted) << index;
    if (is_wanted) {
      EXPECT_EQ(member.release, release) << index;
    }
  }
}

Member Model::give(const Plan& plan, std::uint32_t index) {
  const std::uint64_t release = wanted_release(plan, index);
  given[release].insert(index);
  const auto banned = banned_since_.find(release);
  EXPECT_TRUE(banned == banned_since_.end() || plan.index() < banned->second)
      << index << " gets a release that was undone or removed";
  EXPECT_TRUE(manner_of(release) == good || index < canaries || exempt_.contains(release))
      << index << " gets an untried release";
  return {.state = State::starting,
          .fleet = plan.fleet(),
          .release = release,
          .rollout = plan.rollout(),
          .is_young = true};
}

void Model::review(const Plan& plan, std::uint32_t index) {
  Process& member = members[index];
  const bool was_paused = member.state == State::paused;
  const Member view = view_of(member);
  const Step step = next_step(plan, index, view);
  const bool is_awaited = member.phase == Phase::asked || view.holds_job_on_trial;
  if (step != Step::wait || was_paused) member.waited = 0;
  if (step == Step::wait && is_awaited && !was_paused) ++member.waited;
  switch (step) {
    case Step::start:
      ASSERT_TRUE(has_ended(member));
      member = {give(plan, index)};
      break;
    case Step::restart:
      member.state = State::restarting;
      break;
    case Step::ask_to_upgrade:
    case Step::ask_to_stop:
      ASSERT_EQ(node::next_step(member.phase, Input::request), node::UpgradeStep::record_request);
      member.is_stop = step == Step::ask_to_stop;
      if (!member.is_stop) member.other = give(plan, index);
      member.upgrade_mark = member.is_stop ? 0 : mark_of(plan, member.other.release);
      on_input(member, Input::request);
      break;
    case Step::withdraw:
      on_input(member, Input::withdrawal);
      break;
    case Step::supersede:
      if (index >= plan.count()) {
        EXPECT_FALSE(view.holds_job_on_trial && !member.is_hung) << index << " loses its work";
      }
      on_input(member, Input::superseded);
      break;
    case Step::kill:
      EXPECT_TRUE(member.is_hung) << index << " is killed, though it would finish its job";
      on_input(member, Input::overdue);
      break;
    default:
      break;
  }
  EXPECT_EQ(member.state == State::paused, was_paused) << index;
}

void Model::on_input(Process& member, Input input) {
  using enum node::UpgradeStep;
  switch (node::next_step(member.phase, input)) {
    case record_request:
      member.phase = Phase::asked;
      member.upgrade = Upgrade::asked;
      return;
    case cancel:
    case cut_watch:
      member.phase = Phase::none;
      member.upgrade = Upgrade::none;
      return;
    case record_point:
      member.phase = member.is_stop ? Phase::stopped : Phase::reached;
      return on_input(member, Input::no_news);
    case node::UpgradeStep::start_successor:
      return fleet::start_successor(member);
    case kill:
      member.is_killed = true;
      return fleet::end(member);
    case node::UpgradeStep::end:
      member.has_succeeded = true;
      return fleet::end(member);
    case end_trial:
      return fleet::go_back(member, Upgrade::none);
    case node::UpgradeStep::go_back:
      return fleet::go_back(member, Upgrade::failed);
    case commit:
      member.phase = Phase::committed;
      return;
    case finish:
      member.phase = Phase::none;
      member.upgrade = Upgrade::done;
      return;
    case give_up:
      member.phase = Phase::none;
      member.upgrade = Upgrade::failed;
      member.upgrade_failure = "it has failed in its watch";
      return;
    case none:
      return;
  }
}

void Model::live(Process& member) {
  if (has_ended(member) || member.state == State::paused) return;
  if (member.state == State::restarting && member.phase == Phase::asked)
    return on_input(member, Input::point);
  if (std::exchange(member.state, State::running) == State::running) work(member);
}

void Model::work(Process& member) {
  const Manner manner = manner_of(member.release);
  if (manner == fails_at_once || manner == exits_with_0 ||
      (manner == fails_on_a_job && member.job != Job::none)) {
    const bool goes_back = member.phase == Phase::on_trial;
    on_input(member, Input::failure);
    if (goes_back) return;
    member.failure = "it has failed";
    fleet::end(member);
    if (manner != exits_with_0 && member.upgrade != Upgrade::failed) {
      member.state = State::restarting;
      if (member.is_stop) member.upgrade = Upgrade::none;
    }
    return;
  }
  if (one_in(3)) {
    member.is_young = false;
    on_input(member, Input::success);
  }
  if (member.is_hung && member.phase != Phase::held) return;
  if (member.job == Job::taken) {
    on_input(member, Input::change);
    member.job = Job::paid;
  } else if (member.job == Job::paid) {
    member.job = Job::none;
    ++member.jobs;
  } else if (member.phase == Phase::asked) {
    member.phase = Phase::held;
  } else if (member.phase == Phase::held) {
    if (!is_server_down) on_input(member, Input::point);
  } else if (has_jobs) {
    member.job = Job::taken;
  }
}

}  // namespace perdure::fleet
