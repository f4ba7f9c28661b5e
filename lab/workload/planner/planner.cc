#include "lab/workload/planner/planner.h"

#include <sys/random.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <ctime>
#include <numbers>

#include "base/hash.h"
#include "lab/workload/request.h"

namespace perdure::lab::planner {
namespace {

using trace::Issue;
using trace::Op;
using trace::Step;

/// Under a checkpoint interval, so that most replays must repeat some random bytes and a clock.
constexpr double entropy_every_s = 4;
constexpr double reading_every_s = 10;
/// A signal does not end a wait for results, and pages are dirtied only in steps.
constexpr double sleep_max_s = 1;
constexpr double upgrade_check_every_s = 0.5;

/// Values of Inputs::stopping.
constexpr std::uint32_t to_drain = 1;
constexpr std::uint32_t to_upgrade = 2;

std::uint64_t read_entropy() {
  std::uint64_t random = 0;
  timespec wall{};
  if (::getrandom(&random, sizeof random, 0) != sizeof random ||
      ::clock_gettime(CLOCK_REALTIME, &wall) != 0) {
    give_up("cannot read random bytes and the wall clock");
  }
  return hash64(wall.tv_sec, hash64(wall.tv_nsec, random));
}

double burst_gap_s(const ProcessPlan& plan) { return plan.cpu_burst_ms / 1000 / plan.cpu_share; }

}  // namespace

Planner::Planner(const Settings& settings, std::uint32_t process,
                 const volatile std::sig_atomic_t& stop)
    : settings_(settings),
      stop_(stop),
      from_(Handover::read(settings.release, process)),
      context_{settings.plan, process, Line(settings.plan.calls, process, from_),
               Chance(hash64(process, settings.plan.seed))},
      heap_(settings.plan.process, context_.chance),
      handles_(context_),
      lease_(context_, handles_),
      traffic_(context_, handles_, lease_) {}

bool Planner::act() {
  take_inputs();
  if (damaged_) note({.error = 1});
  for (const Line::Answer& answer : context_.line.answers()) {
    on_answer(answer.call, answer.outcome);
  }
  follow_resumes();
  traffic_.run_timers();
  advance_phase();
  if (phase_ == Phase::offering) run_timers();
  if (phase_ == Phase::resting) step_.flags |= Step::resting;
  // The results of attaches are not traced, so a wait for them must not look idle.
  if (phase_ != Phase::opening && phase_ != Phase::parted) step_.idle_until_ns = deadline_ns();
  context_.line.finish_step(step_, state_);
  if (phase_ == Phase::parted) hand_over();
  return phase_ != Phase::drained;
}

std::int64_t Planner::deadline_ns() const {
  const bool can_part =
      phase_ == Phase::tiring || phase_ == Phase::parting || phase_ == Phase::releasing;
  if (owes_resume_write_ || (can_part && is_quiet())) return 0;
  if (phase_ == Phase::resting) return change_due_ns_;
  const std::int64_t deadline = std::min(after(context_.now_ns, sleep_max_s), traffic_.due_ns());
  if (phase_ != Phase::offering) return deadline;
  return std::min({deadline, lease_.due_ns(), journal_due_ns_, burst_due_ns_});
}

void Planner::take_inputs() {
  Line& line = context_.line;
  context_.now_ns = line.status().running_ns;
  trace::Inputs inputs{.running_ns = context_.now_ns,
                       .resumes = static_cast<std::uint32_t>(from_.resumes + line.status().resumes),
                       .stopping = stop_ != 0 ? to_drain : 0U};
  if (settings_.release < settings_.upgrades && phase_ == Phase::offering && inputs.stopping == 0 &&
      context_.now_ns >= upgrade_check_due_ns_) {
    if (perdure_upgrade_wanted() > 0) inputs.stopping = to_upgrade;
    upgrade_check_due_ns_ = after(context_.now_ns, upgrade_check_every_s);
  }
  if (context_.now_ns >= entropy_due_ns_) {
    inputs.entropy = read_entropy();
    entropy_due_ns_ = after(context_.now_ns, entropy_every_s);
  }
  inputs.entropy += progress_.exchange(0);
  step_ = {.process = context_.process,
           .number = next_step_++,
           .before = state_,
           .inputs = inputs,
           .heap_tally = heap_.tally(),
           .heap_kib = static_cast<std::uint32_t>(heap_.bytes().size() / 1024)};
  if (settings_.release > 0 && step_.number == from_.next_step) step_.flags |= Step::upgraded;
  state_ = trace::next_state(state_, inputs, line.outcomes());
  context_.chance = Chance(state_);
}

void Planner::on_answer(const Call& call, const trace::Outcome& outcome) {
  if (call.issue.op == Op::journal) {
    if (outcome.error == 0) journal_end_ = outcome.first;
    if (call.issue.has(Issue::resuming) && --resume_writes_outstanding_ == 0 &&
        outcome.error == 0 && !owes_resume_write_) {
      step_.flags |= Step::ready;
    }
    return;
  }
  if (outcome.error == ESTALE && handles_.is_current(*call.handle)) {
    handles_.replace(call.handle->server);
  }
  lease_.on_answer(call, outcome);
  traffic_.on_answer(call, outcome);
}

void Planner::follow_resumes() {
  // The probes leave one step before the working set is read, so that the two overlap.
  if (std::exchange(owes_resume_write_, false)) {
    note(heap_.read_working_set());
    ++resume_writes_outstanding_;
    write_journal(Issue::resuming);
  }
  if (std::exchange(resumes_, step_.inputs.resumes) == step_.inputs.resumes) return;
  step_.flags = (step_.flags | Step::resumed) & ~Step::ready;
  if (phase_ == Phase::closing) return;
  handles_.probe_all();
  owes_resume_write_ = true;
}

bool Planner::is_quiet() const {
  return context_.line.idle() && traffic_.due_ns() == no_deadline && !owes_resume_write_;
}

void Planner::advance_phase() {
  const bool quiet = is_quiet();
  if (phase_ < Phase::settling && step_.inputs.stopping != 0) {
    phase_ = step_.inputs.stopping == to_drain ? Phase::settling : Phase::parting;
    traffic_.stop();
    set_resting(false);
  } else if (phase_ == Phase::offering && context_.now_ns >= change_due_ns_) {
    phase_ = Phase::tiring;
    traffic_.stop();
  } else if (phase_ == Phase::tiring && quiet) {
    phase_ = Phase::resting;
    lease_.release();
    change_due_ns_ = after(context_.now_ns, settings_.plan.process.rest_s);
    set_resting(true);
  } else if (phase_ == Phase::resting && context_.now_ns >= change_due_ns_) {
    phase_ = Phase::offering;
    set_resting(false);
    start_timers();
    reading_due_ns_ = context_.now_ns;
    change_due_ns_ = after(context_.now_ns, settings_.plan.process.work_s);
  } else if (phase_ == Phase::parting && quiet) {
    phase_ = Phase::releasing;
    lease_.release();
  } else if (phase_ == Phase::releasing && quiet) {
    phase_ = Phase::parted;
    note(heap_.read_everything());
  } else if (phase_ == Phase::opening && handles_.all_open() && quiet) {
    phase_ = Phase::offering;
    step_.flags |= Step::started;
    start_timers();
    // Their rests are spread out, so that a fault meets some at every stage.
    const ProcessPlan& plan = settings_.plan.process;
    if (is_idle())
      change_due_ns_ = after(context_.now_ns, context_.chance.fraction() * plan.rest_s);
  } else if (phase_ == Phase::settling && quiet) {
    phase_ = Phase::probing;
    handles_.probe_all();
  } else if (phase_ == Phase::probing && quiet) {
    phase_ = Phase::closing;
    note(heap_.read_everything());
    write_journal(0);
  } else if (phase_ == Phase::closing && quiet) {
    phase_ = Phase::drained;
    step_.flags |= Step::drained;
  }
}

// To the next release its start looks like a resume, so it probes its handles and says when it is
// ready.
void Planner::hand_over() {
  Handover{.release = static_cast<std::uint32_t>(settings_.release + 1),
           .next_step = next_step_,
           .next_call = context_.line.next_call(),
           .next_handle = context_.line.next_handle(),
           .resumes = resumes_ + 1U,
           .state = state_}
      .offer();
  phase_ = Phase::opening;
}

bool Planner::is_idle() const {
  return std::fmod(context_.process * std::numbers::sqrt2, 1) < settings_.plan.process.idle_share;
}

void Planner::set_resting(bool is_resting) {
  if (is_resting_.exchange(is_resting) != is_resting) is_resting_.notify_all();
}

void Planner::start_timers() {
  const ProcessPlan& plan = settings_.plan.process;
  const std::int64_t now = context_.now_ns;
  Chance& chance = context_.chance;
  journal_due_ns_ = after(now, chance.exponential(1 / plan.journal_writes_per_s));
  burst_due_ns_ = after(now, chance.fraction() * burst_gap_s(plan));
  reading_due_ns_ = after(now, chance.fraction() * reading_every_s);
  dirtied_ns_ = now;
  lease_.start();
  traffic_.start();
}

void Planner::run_timers() {
  const ProcessPlan& plan = settings_.plan.process;
  const std::int64_t now = context_.now_ns;
  lease_.run_timer();
  while (journal_due_ns_ <= now) {
    write_journal(0);
    journal_due_ns_ =
        after(journal_due_ns_, context_.chance.exponential(1 / plan.journal_writes_per_s));
  }
  if (burst_due_ns_ <= now) {
    step_.flags |= Step::burst;
    burst_due_ns_ = after(burst_due_ns_, burst_gap_s(plan));
  }
  if (reading_due_ns_ <= now) {
    note(heap_.read_working_set());
    reading_due_ns_ = after(now, reading_every_s);
  }
}

void Planner::write_journal(std::uint8_t flags) {
  const double size = context_.chance.draw(settings_.plan.process.journal_write_bytes);
  Issue issue{.op = Op::journal,
              .flags = flags,
              .size = std::max(payload_bytes_min, static_cast<std::uint32_t>(size))};
  // Some processes trim often, to exercise that, and some seldom, to leave much to compare.
  const std::uint32_t writes_per_trim = 4U << (context_.process % 7);
  if (++journal_writes_ % writes_per_trim == 0) {
    issue.number = std::exchange(journal_mark_, journal_end_);
  }
  context_.submit(nullptr, issue);
}

void Planner::note(Heap::Reading reading) {
  step_.heap_error |= reading.error;
  step_.read_kib += reading.kib;
}

void Planner::compute() {
  if (phase_ != Phase::offering) return;
  const ProcessPlan& plan = settings_.plan.process;
  if (step_.has(Step::burst)) {
    spin(static_cast<std::uint64_t>(plan.cpu_burst_ms * settings_.spins_per_ms));
  }
  const double pages_per_ns = plan.dirty_kib_per_s * 1024 / Heap::page_bytes / 1e9;
  const auto pages_by = [&](std::int64_t time_ns) {
    return static_cast<std::size_t>(pages_per_ns * static_cast<double>(time_ns));
  };
  if (context_.now_ns <= dirtied_ns_) return;
  heap_.rewrite(pages_by(context_.now_ns) - pages_by(dirtied_ns_), context_.chance);
  dirtied_ns_ = context_.now_ns;
}

}  // namespace perdure::lab::planner
