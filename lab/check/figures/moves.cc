#include "lab/check/figures/moves.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/check/figures/comeback.h"
#include "lab/check/figures/timings.h"
#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

constexpr Time move_max = second;

/// How much further behind real time its clock was after a resume than before.
Time clock_lost(const Process& process, const trace::Step& before, const trace::Step& after) {
  const std::vector<Time>& offsets = process.clock_offsets;
  if (after.inputs.resumes >= offsets.size() || after.inputs.resumes <= before.inputs.resumes) {
    return never;
  }
  const Time earlier = offsets[before.inputs.resumes];
  const Time later = offsets[after.inputs.resumes];
  return earlier == never || later == never ? never : std::max<Time>(0, later - earlier);
}

bool ran_well(const Process& process, const Life& life) {
  return &life == process.lives.data() || ready_time(life) != never;
}

/// When it met the first two conditions of the time to resume again.
Time back_time(const History& history, const Process& process, const Life& life) {
  std::vector<Probe> probes;
  // A process that drains probes its handles again.
  add_probes(process, life, std::min(life.caught_up + move_max, history.run.load.until), probes);
  return all_answered(history, probes, ready_time(life));
}

std::optional<Move> same_step_move(const History& history, const Process& process,
                                   const Life& life) {
  if (&life == process.lives.data() || life.caught_up == never) return std::nullopt;
  const Life& former = *(&life - 1);
  const Message& last = former.traced->messages.back();
  if (!ran_well(process, former) || life.traced->machine == former.traced->machine ||
      life.first_step() != last.step->number + 1 ||
      history.faults.was_harmed(former.traced->machine, last.time, life.traced->opened)) {
    return std::nullopt;
  }

  // The step before it may bear the same stamp.
  const auto resumed = std::ranges::find_if(life.traced->messages, [&](const Message& message) {
    return message.time == life.caught_up && message.step->has(trace::Step::resumed);
  });
  const Time lost = clock_lost(process, *last.step, *resumed->step);
  if (lost > move_max) return std::nullopt;
  const Move move{.stopped = std::min(life.caught_up - lost, former.running.until),
                  .resumed = life.caught_up,
                  .back = back_time(history, process, life)};
  return move.back <= move.stopped + move_max ? std::optional(move) : std::nullopt;
}

/// The soonest after a surviving step that a timer or a result can have given it work.
Time idle_until(const Process& process, const Node& node) {
  const trace::Step& step = *node.step;
  if (step.idle_until_ns <= step.inputs.running_ns) return node.seen;
  constexpr Time idle_max = 86'400 * second;
  Time until =
      process.real_time_of(node, std::min(step.idle_until_ns, step.inputs.running_ns + idle_max));
  for (const Call& call : process.calls) {
    if (call.issued_in->step->number > step.number) break;
    if (call.answered_in != nullptr && call.answered_in->step->number <= step.number) continue;
    const bool is_blocked = call.issue->op == trace::Op::dequeue_wait && call.effect != nullptr;
    until = std::min(until, is_blocked ? call.effect->earliest : node.seen);
  }
  return until;
}

/// The last step that it shares with its former, if it has one.
const Node* last_shared_step(const Process& process, const Life& life, const Life& former) {
  std::uint32_t index = process.nodes[life.nodes[*life.resume]].parent;
  while (index != Node::none && &process.lives[process.nodes[index].life] > &former)
    index = process.nodes[index].parent;
  return index == Node::none ? nullptr : &process.nodes[index];
}

bool is_brief(const Run& run, const Move& move) {
  return move.pause() + run.clock_error < move_max;
}

/// The pause runs from the last step that the process kept until the first that it took live. Its
/// start is excused only while the program had nothing to do, its old life was still there, and its
/// clock still ran.
std::optional<Change> change_into(const History& history, const Process& process,
                                  const Life& life) {
  const Life* former = process.former_of(life);
  if (former == nullptr || !life.resume || life.traced->machine == former->traced->machine) {
    return std::nullopt;
  }
  const Node* last = last_shared_step(process, life, *former);
  const trace::Step& next = *life.traced->messages[*life.resume].step;
  const Time stepped = last == nullptr ? process.lives.front().began : last->seen;
  const Time resumed = std::max({stepped, life.caught_up, life.traced->released.value_or(0)});
  Change change{process.index,
                {stepped, resumed, back_time(history, process, life)},
                !history.faults.was_harmed(former->traced->machine, stepped, resumed),
                !process.carries_on(life)};
  if (last == nullptr || change.lost_steps || !last->surviving ||
      life.first_step() > last->step->number + 1) {
    return change;
  }
  // The old life may have taken in the inputs of one more step, which only the new one traced.
  const trace::Step& woken =
      *life.traced->messages[last->step->number + 1 - life.first_step()].step;
  const Time woke = &woken == &next ? never : process.real_time_of(*last, woken.inputs.running_ns);
  const Time clock_stopped = resumed - std::min(resumed, clock_lost(process, *last->step, next));
  change.move.stopped = std::max(
      stepped, std::min({idle_until(process, *last), woke, former->running.until, clock_stopped}));
  return change;
}

nlohmann::ordered_json spread_of(const std::vector<Change>& changes, const auto& time_of) {
  std::vector<double> times_ms;
  times_ms.reserve(changes.size());
  for (const Change& change : changes) {
    const Time time = time_of(change.move);
    times_ms.push_back(time == never ? INFINITY : std::ceil(1e4 * to_seconds(time) - 1e-6) / 10);
  }
  return {{"p50_ms", quantile(times_ms, 0.5).value_or(0)},
          {"p99_ms", quantile(times_ms, 0.99).value_or(0)},
          {"max_ms", quantile(times_ms, 1).value_or(0)}};
}

nlohmann::ordered_json describe(const Run& run, const std::vector<Change>& changes) {
  if (changes.empty()) return {};
  const auto is_long = [&](const Change& change) { return !is_brief(run, change.move); };
  nlohmann::ordered_json figures{{"count", changes.size()}};
  figures.update(spread_of(changes, [](const Move& move) { return move.pause(); }));
  figures["over_1_s"] = std::ranges::count_if(changes, is_long);
  figures["lost_steps"] = std::ranges::count(changes, true, &Change::lost_steps);
  figures["until_answered"] = spread_of(changes, [](const Move& move) {
    return move.back == never ? never : move.back - move.stopped;
  });
  return figures;
}

}  // namespace

std::optional<Move> move_into(const History& history, const Process& process, const Life& life,
                              MoveRule rule) {
  if (rule == MoveRule::same_step) return same_step_move(history, process, life);
  const std::optional<Change> change = change_into(history, process, life);
  if (!change || !change->is_planned || change->lost_steps ||
      !is_brief(history.run, change->move) || !ran_well(process, *process.former_of(life))) {
    return std::nullopt;
  }
  return change->move;
}

std::vector<Change> changes_of_machine(const History& history) {
  return gather<Change>(history.processes, [&](const Process& process, auto& changes) {
    for (const Life& life : process.lives) {
      if (const auto change = change_into(history, process, life)) changes.push_back(*change);
    }
  });
}

nlohmann::ordered_json pauses_of(const Run& run, std::span<const Change> changes) {
  std::vector<Change> planned;
  std::vector<Change> forced;
  for (const Change& change : changes) (change.is_planned ? planned : forced).push_back(change);
  return {{"planned", describe(run, planned)}, {"after_faults", describe(run, forced)}};
}

}  // namespace perdure::lab::check
