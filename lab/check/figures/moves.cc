#include "lab/check/figures/moves.h"

#include <algorithm>

#include "lab/check/figures/comeback.h"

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

}  // namespace

std::optional<Move> move_into(const History& history, const Process& process, const Life& life) {
  if (&life == process.lives.data() || life.caught_up == never) return std::nullopt;
  const Life& former = *(&life - 1);
  const Message& last = former.traced->messages.back();
  const bool ran_well = &former == process.lives.data() || ready_time(former) != never;
  if (!ran_well || life.traced->machine == former.traced->machine ||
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
  std::vector<Probe> probes;
  // A process that drains probes its handles again.
  add_probes(process, life, std::min(life.caught_up + move_max, history.run.load.until), probes);
  const Move move{.stopped = std::min(life.caught_up - lost, former.running.until),
                  .resumed = life.caught_up,
                  .back = all_answered(history, probes, ready_time(life))};
  return move.back <= move.stopped + move_max ? std::optional(move) : std::nullopt;
}

}  // namespace perdure::lab::check
