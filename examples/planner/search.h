#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>

#include "instance.h"
#include "plan.h"

namespace planner {

struct Effort {
  double seconds = 10;
  /// If above 0, this counts in place of the time, and a seed always gives the same plan.
  std::int64_t iterations = 0;
  std::uint64_t seed = 1;
};

/// The search has found no plan. That says nothing against the job.
struct Unsolved : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Gives the best plan that it finds, or throws Unsolved.
///
/// `on_better` gets the first plan, then better ones at most once a second, and the best of all.
Plan search(const Instance& instance, const Effort& effort,
            const std::function<void(const Plan&)>& on_better);

}  // namespace planner
