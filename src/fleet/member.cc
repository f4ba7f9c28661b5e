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

/// For one that has been asked to go. A parked one would never reach its point.
Step await_point(const Member& member) {
  if (member.state == State::paused) return Step::wait;
  return member.state == State::parked || member.has_yet_to_begin || member.is_overdue ? Step::kill
                                                                                       : Step::wait;
}

Step step_of_surplus(const Member& member) {
  if (has_ended(member) || member.release == 0) return Step::none;
  if (member.upgrade == Upgrade::watched) return Step::abandon_watch;
  return member.upgrade == Upgrade::asked && member.is_stop ? await_point(member)
                                                            : Step::ask_to_stop;
}

/// Empty unless it counts against the rollout.
std::string failure_of(const Plan& plan, const Member& member) {
  if (has_been_tried(plan, plan.target(), member)) return member.upgrade_failure;
  if (member.release != plan.target()) return {};
  // What is left of an earlier try with this release counts while it is down.
  const bool counts = member.rollout == plan.rollout() || (!plan.is_proven() && is_down(member));
  return counts ? member.failure : "";
}

bool is_pending(const Plan& plan, const Member& member) {
  if (member.release != plan.target() || member.upgrade == Upgrade::watched) return true;
  if (member.state == State::changing || was_stopped(member)) return true;
  // One that no upgrade has started gets the same time in which to fail.
  const bool is_unwatched = member.rollout == plan.rollout() && member.upgrade != Upgrade::done;
  return is_unwatched && (member.state == State::starting || member.is_young);
}

const char* wait_of(const Member& member) {
  if (member.state == State::paused) return "is paused, until `perdure resume`";
  if (member.upgrade == Upgrade::asked) return "has yet to reach an upgrade point";
  return member.state == State::running ? "is being watched" : "has yet to start";
}

void count_state(Report& report, const Member& member) {
  switch (was_stopped(member) ? State::absent : member.state) {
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

Step next_step(const Plan& plan, std::uint32_t index, const Member& member, bool restarts_always) {
  if (member.state == State::changing) return Step::wait;
  if (index >= plan.count()) return step_of_surplus(member);
  const std::uint64_t wanted = wanted_release(plan, index);
  const bool is_due = member.release != wanted && (index < plan.frontier() || is_down(member));
  if (has_ended(member)) {
    if (member.state == State::absent || was_stopped(member) || is_due) return Step::start;
    if (!restarts_always) return Step::none;
    return member.is_killed || member.release != wanted ? Step::start : Step::restart;
  }
  if (member.upgrade == Upgrade::asked) {
    const bool stands = is_due && member.upgrade_mark == mark_of(plan, wanted);
    return stands ? await_point(member) : Step::withdraw;
  }
  if (!is_due || has_been_tried(plan, wanted, member)) return Step::none;
  return member.upgrade == Upgrade::watched ? Step::abandon_watch : Step::ask_to_upgrade;
}

void add_to(Report& report, const Plan& plan, const std::string& fleet, std::uint32_t index,
            const Member& member) {
  const auto note_wait = [&] {
    if (report.wait().empty())
      report.set_wait(fmt::format("{} {}", member_name(fleet, index), wait_of(member)));
  };
  if (index >= plan.count()) {
    if (has_ended(member) || member.release == 0) return;
    report.set_stopping(report.stopping() + 1);
    return note_wait();
  }
  count_state(report, member);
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
  sum.set_stopping(sum.stopping() + report.stopping());
  sum.set_current(sum.current() + report.current());
  sum.set_outdated(sum.outdated() + report.outdated());
  sum.set_pending(sum.pending() + report.pending());
  sum.set_failures(sum.failures() + report.failures());
  sum.set_jobs(sum.jobs() + report.jobs());
  if (sum.failure().empty()) sum.set_failure(report.failure());
  if (sum.wait().empty()) sum.set_wait(report.wait());
  if (report.has_next_outdated() &&
      (!sum.has_next_outdated() || report.next_outdated() < sum.next_outdated())) {
    sum.set_next_outdated(report.next_outdated());
  }
}

}  // namespace perdure::fleet
