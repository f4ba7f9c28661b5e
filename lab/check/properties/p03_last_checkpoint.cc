// P3. The last checkpoint.
//
// A follower is restored while its owner runs on and takes newer checkpoints. So the checkpoint
// that it starts from is judged as of its opening, and the step that it resumes at as of its
// takeover.

#include <algorithm>
#include <utility>

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

/// How far a reported age may be off, since it is rounded and comes from the node's clock.
constexpr Time age_slack = 250 * millisecond;

Time age_max(const Run& run) { return from_seconds(2 * run.checkpoint_interval_s); }

/// The first step that it took live, if it got that far.
std::optional<std::uint32_t> resumed_step(const Life& life) {
  return life.resume ? std::optional(life.traced->messages[*life.resume].step->number)
                     : std::nullopt;
}

/// A move to a follower takes no checkpoint, so it does not start the count afresh.
Time running_since(const Process& process, const Life* life) {
  while (life->is_follower && process.carries_on(*life)) life = process.former_of(*life);
  return life->caught_up;
}

/// Whether the process had been running for the age limit, with no fault for twice that.
bool ran_free_of_faults(const History& history, const Process& process, const Life& life,
                        Time until) {
  const Time limit = age_max(history.run);
  return std::max(running_since(process, &life), history.run.load.from) <= until - limit &&
         life.caught_up <= until && until <= life.running.until &&
         history.faults.calm(until - 2 * limit, until - 1) &&
         !history.faults.slowed(until - 2 * limit, until - 1);
}

/// The age of the claimed checkpoint, less the rest that it was taken in.
Time unsaved_for(const Process& process, const Life& life, const CheckpointSample& sample,
                 Time age) {
  const Time taken = sample.answered - age;
  const Life* taker = &life;
  const Life* successor = nullptr;
  while (taker->is_follower && taken < taker->caught_up && process.carries_on(*taker))
    successor = std::exchange(taker, process.former_of(*taker));
  const std::vector<Message>& messages = taker->traced->messages;
  const auto next = std::ranges::upper_bound(messages, taken, {}, &Message::time);
  if (next == messages.begin() || !std::prev(next)->step->has(trace::Step::resting)) return age;
  if (next != messages.end()) return sample.asked - next->time;
  return successor == nullptr ? 0 : sample.asked - successor->caught_up;
}

/// A node dates a checkpoint that it inherits by the giver's wall clock and its own. So a step of
/// either spoils the age that it reports, until it has had the time to take one itself.
bool is_dated_across_a_step(const History& history, const Process& process, const Life& life,
                            Time time) {
  const Run& run = history.run;
  const auto was_stepped = [&](const Life* one) {
    return std::ranges::any_of(run.faults, [&](const FaultRecord& fault) {
      return fault.kind == "step_clock" && fault.start <= time &&
             std::ranges::count(fault.machines, run.machines[one->traced->machine].name) > 0;
    });
  };
  for (const Life* heir = &life; heir->is_follower && heir->caught_up > time - age_max(run);) {
    const Life* giver = process.former_of(*heir);
    if (was_stepped(heir) || was_stepped(giver)) return true;
    heir = giver;
  }
  return false;
}

/// The life that the process had then, or null.
const Life* life_at(const Process& process, Time time) {
  const Life* found = nullptr;
  for (const Life& life : process.lives) {
    const bool only_followed = life.is_follower && life.traced->is_rehearsal && !life.resume;
    if (life.began <= time && !only_followed) found = &life;
  }
  return found;
}

/// No life after `life` may do without `saved`, the last step before the reported checkpoint.
void check_later_lives(const History& history, const Process& process, const Life& life,
                       Time reported, std::uint32_t saved, Findings& findings) {
  // A follower chooses its checkpoint before its trace opens, and a newer one may come between.
  const Time known = reported + from_seconds(history.run.checkpoint_interval_s);
  for (const Life& later : std::span(&life + 1, std::to_address(process.lives.end()))) {
    const bool chose_sooner = later.is_follower && later.traced->opened < known;
    const auto step = chose_sooner ? resumed_step(later) : later.first_step();
    if (step && *step <= saved) {
      return findings.add(p3, process,
                          "restarted at step {}, after a checkpoint past step {} was reported",
                          *step, saved);
    }
    if (!chose_sooner) return;
  }
}

void check_against_claim(const History& history, const Process& process,
                         const CheckpointSample& sample, Findings& findings) {
  const double age_s = process.index < sample.ages_s.size() ? sample.ages_s[process.index] : -1;
  const Life* life = life_at(process, sample.answered);
  if (age_s < 0 || life == nullptr) return;
  if (unsaved_for(process, *life, sample, from_seconds(age_s)) > age_max(history.run) &&
      ran_free_of_faults(history, process, *life, sample.answered) &&
      !is_dated_across_a_step(history, process, *life, sample.answered)) {
    const Span unsaved{sample.asked - from_seconds(age_s), sample.answered};
    findings.add(p3, process, unsaved, "had no checkpoint for {:.1f} s of fault-free running",
                 age_s);
  }

  // An age that reaches back past a restore does not say when in real time the checkpoint was.
  const Time instant = sample.asked - from_seconds(age_s) - age_slack;
  if (instant < life->caught_up) return;
  const std::vector<Message>& messages = life->traced->messages;
  const auto after = std::ranges::lower_bound(messages, instant, {}, &Message::time);
  if (after == messages.begin()) return;
  check_later_lives(history, process, *life, sample.answered, std::prev(after)->step->number,
                    findings);
}

/// Needs no claim: a life that went back to `step` shows how old the restorable state was at the
/// crash, or at `until` if that came first.
void check_restore_age(const History& history, const Process& process, const Life& crashed,
                       std::uint32_t step, Time until, Findings& findings) {
  const std::vector<Message>& messages = crashed.traced->messages;
  const std::size_t first_redone = step - crashed.first_step();
  if (first_redone >= messages.size()) return;
  Time crash = std::min(messages.back().time, until);
  for (const FaultRecord& fault : history.run.faults) {
    if (!is_slowdown(fault) && fault.start > crashed.caught_up)
      crash = std::min(crash, fault.start);
  }
  const Time taken = process.nodes[crashed.nodes[first_redone]].seen;
  const Time age = std::min(crash - taken, process.running_between(taken, crash));
  if (age > age_max(history.run) && ran_free_of_faults(history, process, crashed, crash)) {
    findings.add(p3, process, Span{taken, crash}, "restarted at step {}, {:.1f} s before its crash",
                 step, to_seconds(age));
  }
}

void check_restore(const History& history, const Process& process, const Life& life,
                   Findings& findings) {
  const Time opened = life.traced->opened;
  for (const Life& earlier : std::span(process.lives.data(), &life)) {
    const bool chose_sooner = life.is_follower && opened < earlier.traced->opened;
    const auto step = chose_sooner ? resumed_step(life) : life.first_step();
    if (step && *step < earlier.first_step()) {
      findings.add(p3, process, "restarted at step {}, after it had once restarted at step {}",
                   *step, earlier.first_step());
      break;
    }
  }
  const Life* former = process.former_of(life);
  if (former == nullptr) return;
  check_restore_age(history, process, *former, life.first_step(), life.is_follower ? opened : never,
                    findings);
  if (const auto step = resumed_step(life); step && life.is_follower)
    check_restore_age(history, process, *former, *step, never, findings);
}

}  // namespace

void check_last_checkpoint(const History& history, const Process& process, Findings& findings) {
  for (const Life& life : process.lives) check_restore(history, process, life, findings);
  for (const CheckpointSample& sample : history.run.checkpoints) {
    check_against_claim(history, process, sample, findings);
  }
}

}  // namespace perdure::lab::check
