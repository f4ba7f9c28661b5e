#pragma once

#include <cmath>
#include <cstdint>
#include <limits>

#include "lab/plan/plan.h"
#include "lab/workload/chance.h"
#include "lab/workload/planner/line.h"

namespace perdure::lab::planner {

/// A running time that never comes.
inline constexpr std::int64_t no_deadline = std::numeric_limits<std::int64_t>::max();

/// What all of a planner's parts share.
struct Context {
  const Plan& plan;
  std::uint32_t process = 0;
  Line line;
  /// Seeded afresh from the state hash at each step, so every choice depends on every input.
  Chance chance;
  /// The running time of this step.
  std::int64_t now_ns = 0;

  /// Submits a call that is due now.
  void submit(const HandleRef& handle, trace::Issue issue, const HandleRef& opens = nullptr) {
    issue.due_ns = now_ns;
    line.submit({issue, handle, opens});
  }
};

/// The running time `seconds` after `from_ns`. An infinite wait, from a rate of 0, never ends.
[[nodiscard]] inline std::int64_t after(std::int64_t from_ns, double seconds) {
  constexpr double seconds_max = 1e9;
  return seconds < seconds_max ? from_ns + std::llround(seconds * 1e9) : no_deadline;
}

[[nodiscard]] inline double total_weight(const Mix& mix) {
  return mix.read + mix.append + mix.overwrite + mix.create + mix.enqueue + mix.dequeue +
         mix.transfer + mix.lease;
}

}  // namespace perdure::lab::planner
