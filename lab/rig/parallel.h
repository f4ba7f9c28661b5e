#pragma once

#include <future>
#include <vector>

#include "base/result.h"

namespace perdure::lab {

/// Calls `work` for every item at once, waits for them all, and returns the first error.
template <typename Items, typename Work>
Result<> in_parallel(const Items& items, const Work& work) {
  std::vector<std::future<Result<>>> outcomes;
  outcomes.reserve(std::size(items));
  for (const auto& item : items) {
    outcomes.push_back(std::async(std::launch::async, [&]() -> Result<> { return work(item); }));
  }
  for (auto& outcome : outcomes) TRY(outcome.get());
  return {};
}

}  // namespace perdure::lab
