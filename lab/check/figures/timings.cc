#include "lab/check/figures/timings.h"

#include <algorithm>
#include <cerrno>
#include <cmath>

namespace perdure::lab::check {

using trace::Issue;
using trace::Op;

bool was_served(const Call& call) {
  const Issue& issue = *call.issue;
  if (call.failed_with(EAGAIN)) {
    return call.effect != nullptr && (issue.op == Op::dequeue || issue.op == Op::lease_acquire);
  }
  return call.succeeded() || (call.failed_with(ENOLCK) && issue.has(Issue::lapsed));
}

std::vector<Timing> time_calls(const History& history) {
  std::vector<Timing> timings;
  for (const Process& process : history.processes) {
    for (const Call& call : process.calls) {
      if (!call.issue->has(Issue::offered)) continue;
      timings.push_back({call.due, call.answered(), process.index, was_served(call),
                         call.issue->op == Op::dequeue_wait,
                         !history.faults.was_down(call.issue->server, call.due, call.answered())});
    }
  }
  std::ranges::sort(timings, {}, &Timing::due);
  return timings;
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
