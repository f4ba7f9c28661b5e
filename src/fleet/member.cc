#include "fleet/member.h"

#include <algorithm>

#include "fleet/names.h"

namespace perdure::fleet {
namespace {

using State = Member::State;
using Upgrade = Member::Upgrade;

bool has_ended(const Member& member) {
  return member.state == State::absent || member.state == State::exited;
}

bool was_stopped(const Member& member) {
  return member.state == State::exited && member.is_stop && member.upgrade == Upgrade::done;
}

/// It does no work, so another release can do no worse.
bool is_down(const Member& member) {
  return member.state == State::restarting || member.state == State::parked ||
         (member.state == State::exited && !member.has_succeeded);
}

bool has_been_tried(const Plan& plan, std::uint64_t release, const Member& member) {
  return member.upgrade == Upgrade::failed && member.upgrade_mark == mark_of(plan, release);
}

/// A fleet that has been removed has yet to stop it.
bool is_leaving(const Plan& plan, const Member& member) {
  return plan.follows_removal() && member.fleet && member.fleet != plan.fleet();
}

/// For one that has been asked to go. A parked one would never reach its point.
Step await_point(const Member& member) {
  if (member.state == State::paused || member.is_at_point) return Step::wait;
  return member.state == State::parked || member.has_yet_to_begin || member.is_overdue ? Step::kill
                                                                                       : Step::wait;
}

Step step_of_surplus(const Member& member) {
  if (has_ended(member) || !member.fleet) return Step::none;
  if (member.upgrade == Upgrade::watched) {
    const bool must_wait =
        member.state == State::paused || (member.holds_job_on_trial && !member.is_overdue);
    return must_wait ? Step::wait : Step::supersede;
  }
  if (!member.is_stop) return Step::ask_to_stop;
  if (member.upgrade == Upgrade::asked) return await_point(member);
  // Its point did not count.
  const bool is_hopeless = member.upgrade == Upgrade::failed && await_point(member) == Step::kill;
  return is_hopeless ? Step::kill : Step::ask_to_stop;
}

Step step_of_ended(const Plan& plan, const Member& member, std::uint64_t wanted, bool is_due) {
  if (member.state == State::absent || was_stopped(member) || is_due || is_leaving(plan, member))
    return Step::start;
  if (!member.restarts_always) return Step::none;
  return member.is_killed || member.release != wanted ? Step::start : Step::restart;
}

/// Empty unless it counts against the rollout.
std::string failure_of(const Plan& plan, const Member& member) {
  if (has_been_tried(plan, plan.target(), member)) return member.upgrade_failure;
  if (member.release != plan.target()) return {};
  const bool is_watched = !plan.is_proven() && member.rollout == plan.rollout() &&
                          member.upgrade != Upgrade::done && member.is_young;
  if (is_watched && member.is_killed && is_dead(member)) return "it was killed in its watch";
  // What is left of an earlier try with this release counts while it is down.
  const bool counts = member.rollout == plan.rollout() || (!plan.is_proven() && is_down(member));
  return counts ? member.failure : "";
}

bool is_pending(const Plan& plan, const Member& member) {
  if (member.release != plan.target() || member.upgrade == Upgrade::watched) return true;
  if (member.state == State::changing || was_stopped(member)) return true;
  if (needs_watch(plan, member) && member.is_young) return true;
  return member.state == State::starting && member.rollout == plan.rollout() &&
         member.upgrade != Upgrade::done;
}

const char* wait_of(const Member& member, bool is_surplus) {
  if (member.state == State::paused) return "is paused, until `perdure resume`";
  if (member.is_at_point) return "waits at its upgrade point; `perdure ps` says for what";
  if (member.upgrade == Upgrade::asked) return "has yet to reach an upgrade point";
  if (member.lacks_room && !is_surplus && member.upgrade != Upgrade::watched) {
    return "has no more room for the temporary files of its earlier runs; save them with `perdure "
           "leftovers`, and then use `perdure retain --disk` or drop_leftovers = true";
  }
  return member.state == State::running ? "is being watched" : "has yet to start";
}

/// As it will be once the step that is due has been taken.
State shown_state(const Member& member) {
  if (member.state != State::exited || is_dead(member)) return member.state;
  if (was_stopped(member) || member.is_killed) return State::starting;
  return member.restarts_always ? State::restarting : State::exited;
}

/// Empty if it is neither dead nor unreachable.
std::string ailment_of(const Member& member) {
  if (member.is_unreachable) return "cannot open its published port; `perdure ps` says why";
  if (!is_dead(member)) return {};
  if (member.lacks_room) return wait_of(member, false);
  return fmt::format("has {}, and is not restarted; `perdure restart` runs it again",
                     member.is_killed ? "been killed" : "failed");
}

void count_state(Report& report, const Member& member) {
  if (is_dead(member)) report.set_dead(report.dead() + 1);
  if (member.is_unreachable) report.set_unreachable(report.unreachable() + 1);
  switch (shown_state(member)) {
    case State::running:
      return report.set_running(report.running() + 1);
    case State::restarting:
      return report.set_restarting(report.restarting() + 1);
    case State::paused:
      return report.set_paused(report.paused() + 1);
    case State::parked:
      return report.set_parked(report.parked() + 1);
    case State::exited:
      return report.set_exited(report.exited() + 1);
    default:
      return report.set_starting(report.starting() + 1);
  }
}

}  // namespace

std::uint32_t adopted_below(const Slice& before, const Slice& next) {
  const bool has_grown =
      next.reach() > before.reach() || next.plan().fleet() != before.plan().fleet();
  return std::max({before.plan().count(), next.plan().count(), has_grown ? next.reach() : 0});
}

bool needs_watch(const Plan& plan, const Member& member) {
  return !plan.is_proven() && member.release == plan.target() && member.rollout == plan.rollout() &&
         member.upgrade != Upgrade::done && member.upgrade != Upgrade::watched &&
         !has_ended(member);
}

bool is_timed(const Plan& plan, const Member& member) {
  if (!plan.is_proven()) return needs_watch(plan, member);
  return member.keeps_earlier_limits && member.release == plan.target() &&
         member.upgrade != Upgrade::watched && !has_ended(member);
}

bool has_passed(const Plan& plan, const Member& member) {
  if (member.state != State::exited) return is_timed(plan, member) && !member.is_young;
  return plan.is_proven() && member.release == plan.target() && member.has_succeeded &&
         !was_stopped(member);
}

bool is_dead(const Member& member) {
  return member.state == State::exited && !member.has_succeeded && !was_stopped(member) &&
         (!member.restarts_always || member.lacks_room);
}

Step next_step(const Plan& plan, std::uint32_t index, const Member& member) {
  if (member.state == State::changing) return Step::wait;
  if (index >= plan.count() || (is_leaving(plan, member) && !has_ended(member)))
    return step_of_surplus(member);
  const std::uint64_t wanted = wanted_release(plan, index);
  const bool is_due = member.release != wanted && (index < plan.frontier() || is_down(member));
  if (has_ended(member)) {
    const Step step = step_of_ended(plan, member, wanted, is_due);
    return step != Step::none && member.lacks_room ? Step::wait : step;
  }
  if (member.upgrade == Upgrade::asked) {
    const bool stands = is_due && member.upgrade_mark == mark_of(plan, wanted);
    return stands ? await_point(member) : Step::withdraw;
  }
  if (!is_due || has_been_tried(plan, wanted, member))
    return is_timed(plan, member) && member.is_young ? Step::wait : Step::none;
  if (member.upgrade == Upgrade::watched)
    return member.state == State::paused ? Step::wait : Step::supersede;
  return member.lacks_room ? Step::wait : Step::ask_to_upgrade;
}

void add_to(Report& report, const Plan& plan, const std::string& fleet, std::uint32_t index,
            const Member& member) {
  const bool is_surplus = index >= plan.count();
  const auto note_wait = [&] {
    if (report.wait().empty())
      report.set_wait(fmt::format("{} {}", member_name(fleet, index), wait_of(member, is_surplus)));
  };
  if (is_surplus) {
    if (has_ended(member) || !member.fleet) return;
    report.set_stopping(report.stopping() + 1);
    return note_wait();
  }
  count_state(report, member);
  if (const std::string text = ailment_of(member); !text.empty() && report.ailment().empty())
    report.set_ailment(fmt::format("{} {}", member_name(fleet, index), text));
  if (member.release == plan.target()) {
    report.set_current(report.current() + 1);
    report.set_jobs(report.jobs() + member.jobs);
  } else if (member.state != State::absent && !was_stopped(member)) {
    report.set_outdated(report.outdated() + 1);
  }
  if (const std::string failure = failure_of(plan, member); !failure.empty()) {
    if (report.failures() == 0)
      report.set_failure(fmt::format("{}: {}", member_name(fleet, index), failure));
    report.set_failures(report.failures() + 1);
  } else if (!is_pending(plan, member)) {
    return;
  } else if (index < plan.frontier()) {
    report.set_pending(report.pending() + 1);
    note_wait();
  } else if (!report.has_next_outdated() || index < report.next_outdated()) {
    report.set_next_outdated(index);
  }
}

void add_to(Report& sum, const Report& report) {
  sum.set_running(sum.running() + report.running());
  sum.set_starting(sum.starting() + report.starting());
  sum.set_restarting(sum.restarting() + report.restarting());
  sum.set_paused(sum.paused() + report.paused());
  sum.set_parked(sum.parked() + report.parked());
  sum.set_exited(sum.exited() + report.exited());
  sum.set_dead(sum.dead() + report.dead());
  sum.set_unreachable(sum.unreachable() + report.unreachable());
  sum.set_stopping(sum.stopping() + report.stopping());
  sum.set_current(sum.current() + report.current());
  sum.set_outdated(sum.outdated() + report.outdated());
  sum.set_pending(sum.pending() + report.pending());
  sum.set_failures(sum.failures() + report.failures());
  sum.set_jobs(sum.jobs() + report.jobs());
  if (sum.failure().empty()) sum.set_failure(report.failure());
  if (sum.ailment().empty()) sum.set_ailment(report.ailment());
  if (sum.wait().empty()) sum.set_wait(report.wait());
  if (report.has_next_outdated() &&
      (!sum.has_next_outdated() || report.next_outdated() < sum.next_outdated())) {
    sum.set_next_outdated(report.next_outdated());
  }
}

}  // namespace perdure::fleet
