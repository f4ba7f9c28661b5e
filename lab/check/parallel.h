#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <thread>
#include <vector>

namespace perdure::lab::check {

/// Calls `work(i)` for every i below `count`, on all cores, and returns when all have.
void in_parallel(std::size_t count, const auto& work) {
  std::atomic<std::size_t> next = 0;
  const std::size_t cores = std::max(1U, std::thread::hardware_concurrency());
  std::vector<std::jthread> workers;
  while (workers.size() < std::min(count, cores)) {
    workers.emplace_back([&] {
      for (std::size_t i = next++; i < count; i = next++) work(i);
    });
  }
}

/// Splits the items into runs, and calls `work(item, result)` with one result for each run, on all
/// cores. The results are in the items' order.
template <typename Part>
std::vector<Part> in_parts(const auto& items, const auto& work) {
  constexpr std::size_t parts_max = 128;
  std::vector<Part> parts(std::min(items.size(), parts_max));
  in_parallel(parts.size(), [&](std::size_t part) {
    // Neighbours in `parts` would share cache lines.
    Part result{};
    const std::size_t end = items.size() * (part + 1) / parts.size();
    for (std::size_t i = items.size() * part / parts.size(); i < end; ++i) work(items[i], result);
    parts[part] = std::move(result);
  });
  return parts;
}

/// All that `work(item, list)` adds to its list, in the items' order.
template <typename Found>
std::vector<Found> gather(const auto& items, const auto& work) {
  std::vector<Found> all;
  for (const std::vector<Found>& part : in_parts<std::vector<Found>>(items, work))
    all.insert(all.end(), part.begin(), part.end());
  return all;
}

}  // namespace perdure::lab::check
