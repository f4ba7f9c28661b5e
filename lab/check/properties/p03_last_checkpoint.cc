// P3. The last checkpoint.

#include <algorithm>

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

/// How far a reported age may be off, since it is rounded and comes from the node's clock.
constexpr Time age_slack = 250 * millisecond;

Time age_max(const Run& run) { return from_seconds(2 * run.checkpoint_interval_s); }

/// Whether this life had been running for the age limit, with no fault for twice that.
bool ran_free_of_faults(const History& history, const Life& life, Time until) {
  const Time limit = age_max(history.run);
  return std::max(life.caught_up, history.run.load.from) <= until - limit &&
         until <= life.running.until && history.faults.calm(until - 2 * limit, until - 1) &&
         !history.faults.slowed(until - 2 * limit, until - 1);
}

/// The age of the claimed checkpoint, less the rest that it was taken in.
Time unsaved_for(const Life& life, const CheckpointSample& sample, Time age) {
  const std::vector<Message>& messages = life.traced->messages;
  const auto next = std::ranges::upper_bound(messages, sample.answered - age, {}, &Message::time);
  if (next == messages.begin() || !std::prev(next)->step->has(trace::Step::resting)) return age;
  return next == messages.end() ? 0 : sample.asked - next->time;
}

void check_against_claim(const History& history, const Process& process,
                         const CheckpointSample& sample, Findings& findings) {
  const double age_s = process.index < sample.ages_s.size() ? sample.ages_s[process.index] : -1;
  const auto later = std::ranges::upper_bound(process.lives, sample.answered, {},
                                              [](const Life& life) { return life.traced->opened; });
  if (age_s < 0 || later == process.lives.begin()) return;
  const Life& life = *std::prev(later);
  if (unsaved_for(life, sample, from_seconds(age_s)) > age_max(history.run) &&
      ran_free_of_faults(history, life, sample.answered)) {
    findings.add(p3, process, "had no checkpoint for {:.1f} s of fault-free running", age_s);
  }

  // An age that reaches back past a restore does not say when in real time the checkpoint was.
  const Time instant = sample.asked - from_seconds(age_s) - age_slack;
  if (instant < life.caught_up || later == process.lives.end()) return;
  const std::vector<Message>& messages = life.traced->messages;
  const auto after = std::ranges::lower_bound(messages, instant, {}, &Message::time);
  if (after == messages.begin() || later->first_step() > std::prev(after)->step->number) return;
  findings.add(p3, process, "restarted at step {}, after a checkpoint past step {} was reported",
               later->first_step(), std::prev(after)->step->number);
}

/// Needs no claim: the restore shows how old the restorable state was at the crash.
void check_restore_age(const History& history, const Process& process, const Life& crashed,
                       const Life& restored, Findings& findings) {
  const std::vector<Message>& messages = crashed.traced->messages;
  const std::size_t first_redone = restored.first_step() - crashed.first_step();
  if (first_redone >= messages.size()) return;
  Time crash = messages.back().time;
  for (const FaultRecord& fault : history.run.faults) {
    if (!is_slowdown(fault) && fault.start > crashed.caught_up)
      crash = std::min(crash, fault.start);
  }
  const Time age = crash - messages[first_redone].time;
  if (age > age_max(history.run) && ran_free_of_faults(history, crashed, crash)) {
    findings.add(p3, process, "restarted at step {}, {:.1f} s before its crash",
                 restored.first_step(), to_seconds(age));
  }
}

}  // namespace

void check_last_checkpoint(const History& history, const Process& process, Findings& findings) {
  for (std::size_t i = 1; i < process.lives.size(); ++i) {
    const Life& previous = process.lives[i - 1];
    const Life& life = process.lives[i];
    if (life.first_step() < previous.first_step()) {
      findings.add(p3, process, "restarted at step {}, after it had once restarted at step {}",
                   life.first_step(), previous.first_step());
    }
    check_restore_age(history, process, previous, life, findings);
  }
  for (const CheckpointSample& sample : history.run.checkpoints) {
    check_against_claim(history, process, sample, findings);
  }
}

}  // namespace perdure::lab::check
