// P11. Checkpoint overlap. Findings charges it with what P4 to P8 find in caught calls. This file
// counts those calls, to show whether the run tested it.

#include <algorithm>
#include <unordered_set>

#include "lab/check/parallel.h"
#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

/// The incarnation that ran this effect was serving by then.
Time incarnation_serving(const Effect& effect) {
  return std::ranges::lower_bound(effect.volume->effects, effect.row->incarnation, {},
                                  [](const Effect& other) { return other.row->incarnation; })
      ->latest;
}

/// `restored` is when the process's next life began, or `never` if only the server crashed.
bool applied_before_crash(const History& history, const Call& call, Time restored) {
  if (call.effect == nullptr) return false;
  if (restored != never && call.effect->latest < restored) return true;
  return std::ranges::any_of(history.faults.outages(call.issue->server),
                             [&](const Faults::Outage& outage) {
                               return outage.crash && outage.span.from < call.answered() &&
                                      incarnation_serving(*call.effect) < outage.span.until;
                             });
}

void count_call(const History& history, const Process& process, const Call& call, bool was_read,
                std::array<std::uint64_t, OverlapCases::state_count>& counts) {
  const Life* next = nullptr;
  for (const Life& life : std::span(process.lives).subspan(1)) {
    if (call.issued_in->step->number < life.first_step() &&
        life.first_step() <= call.answered_in->step->number) {
      ++counts[OverlapCases::in_checkpoint];
    }
    if (next == nullptr && call.issued() < life.began && life.began <= call.answered())
      next = &life;
  }
  if (next == nullptr &&
      !history.faults.was_down(call.issue->server, call.issued(), call.answered())) {
    return;
  }
  // Either the log held an answer that the process had not read, or it lacked one that it had.
  if (was_read || (next != nullptr && call.answered() < next->caught_up)) {
    ++counts[OverlapCases::answered];
  } else if (applied_before_crash(history, call, next == nullptr ? never : next->began)) {
    ++counts[OverlapCases::applied];
  } else {
    ++counts[OverlapCases::sent];
  }
}

}  // namespace

bool OverlapCases::all_seen() const {
  return std::ranges::all_of(counts, [](const auto& row) { return std::ranges::min(row) > 0; });
}

OverlapCases count_overlap_cases(const History& history) {
  const auto count = [&](const Process& process, OverlapCases& cases) {
    const auto counts_for = [&](const Call& call) {
      const auto* op = std::ranges::find(OverlapCases::ops, call.issue->op);
      return op == OverlapCases::ops.end() ? nullptr
                                           : &cases.counts[op - OverlapCases::ops.begin()];
    };
    for (const Call& call : process.lost_calls) {
      if (auto* counts = counts_for(call)) ++(*counts)[OverlapCases::unsent];
    }
    std::unordered_set<const Call*> read_and_lost;
    for (const Report& report : process.lost_outcomes) read_and_lost.insert(report.call);
    for (const Call& call : process.calls) {
      auto* counts = call.caught && call.outcome != nullptr ? counts_for(call) : nullptr;
      if (counts == nullptr) continue;
      count_call(history, process, call, read_and_lost.contains(&call), *counts);
    }
  };
  OverlapCases all;
  for (const OverlapCases& part : in_parts<OverlapCases>(history.processes, count)) {
    for (std::size_t op = 0; op < all.counts.size(); ++op) {
      std::ranges::transform(all.counts[op], part.counts[op], all.counts[op].begin(), std::plus());
    }
  }
  return all;
}

}  // namespace perdure::lab::check
