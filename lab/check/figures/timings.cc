#include "lab/check/figures/timings.h"

#include <algorithm>
#include <cerrno>
#include <cmath>

#include "lab/check/figures/moves.h"
#include "lab/check/parallel.h"

namespace perdure::lab::check {

using trace::Issue;
using trace::Op;

namespace {

using Timings = std::vector<Timing>;

Timings in_order(std::vector<Timings> parts) {
  in_parallel(parts.size(), [&](std::size_t i) { std::ranges::sort(parts[i], {}, &Timing::due); });
  while (parts.size() > 1) {
    parts.resize(parts.size() + parts.size() % 2);
    std::vector<Timings> merged(parts.size() / 2);
    in_parallel(merged.size(), [&](std::size_t i) {
      const Timings one = std::move(parts[2 * i]);
      const Timings other = std::move(parts[2 * i + 1]);
      merged[i].reserve(one.size() + other.size());
      std::ranges::merge(one, other, std::back_inserter(merged[i]), {}, &Timing::due, &Timing::due);
    });
    parts = std::move(merged);
  }
  return parts.empty() ? Timings() : std::move(parts.front());
}

/// A paused process offers nothing, which would hide the pause. So the calls that followed it for
/// as long again are counted once more, as if they had been due during it and had waited for its
/// end.
void add_put_off(const Move& move, std::size_t first, std::vector<Timing>& timings) {
  for (std::size_t i = first, end = timings.size(); i < end; ++i) {
    Timing timing = timings[i];
    if (timing.put_off || timing.due < move.resumed || timing.due >= move.resumed + move.pause()) {
      continue;
    }
    if (timing.answered != never) timing.answered = move.resumed + timing.latency();
    timing.due -= move.pause();
    timing.put_off = true;
    timings.push_back(timing);
  }
}

}  // namespace

bool was_served(const Call& call) {
  const Issue& issue = *call.issue;
  if (call.failed_with(EAGAIN)) {
    return call.effect != nullptr && (issue.op == Op::dequeue || issue.op == Op::lease_acquire);
  }
  return call.succeeded() || (call.failed_with(ENOLCK) && issue.has(Issue::lapsed));
}

Timing timing_of(const History& history, const Call& call) {
  return {call.due,
          call.answered(),
          call.process(),
          was_served(call),
          call.issue->op == Op::dequeue_wait,
          !history.faults.was_down(call.issue->server, call.due, call.answered())};
}

std::vector<Timing> time_calls(const History& history) {
  const auto add = [&](const Process& process, Timings& timings) {
    const std::size_t first = timings.size();
    for (const Call& call : process.calls) {
      if (call.issue->has(Issue::offered)) timings.push_back(timing_of(history, call));
    }
    for (const Life& life : process.lives) {
      auto move = move_into(history, process, life, MoveRule::same_step);
      if (!move) move = move_into(history, process, life, MoveRule::by_pause);
      if (move) add_put_off(*move, first, timings);
    }
  };
  return in_order(in_parts<Timings>(history.processes, add));
}

std::span<const Timing> due_in(std::span<const Timing> timings, Span span) {
  const auto first = std::ranges::lower_bound(timings, span.from, {}, &Timing::due);
  return {first, std::ranges::lower_bound(first, timings.end(), span.until, {}, &Timing::due)};
}

std::vector<double> latencies_ms(std::span<const Timing> timings) {
  std::vector<double> latencies;
  for (const Timing& timing : timings) {
    if (timing.has_latency()) latencies.push_back(1000 * to_seconds(timing.latency()));
  }
  return latencies;
}

std::optional<double> quantile(std::vector<double>& values, double share) {
  if (values.empty()) return std::nullopt;
  const double rank = std::max(1.0, std::ceil(share * static_cast<double>(values.size())));
  const auto place = values.begin() + static_cast<std::ptrdiff_t>(rank) - 1;
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace perdure::lab::check
