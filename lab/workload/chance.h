#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "lab/plan/plan.h"

namespace perdure::lab {

/// A small seeded generator (SplitMix64), and the workload's distributions. The standard library's
/// are not the same everywhere, and the checker must be able to repeat a payload.
class Chance {
 public:
  explicit Chance(std::uint64_t seed) : state_(seed) {}

  std::uint64_t bits();
  void fill(std::span<char> bytes);
  /// From 0 up to but not including 1.
  double fraction();
  /// From 0 up to but not including `count`, or 0 if that is 0.
  std::uint64_t below(std::uint64_t count);
  bool happens(double probability) { return fraction() < probability; }
  double exponential(double mean);
  double draw(const Distribution& distribution);
  /// A rank below `count`, with rank r weighted (r + 1) ^ -skew.
  std::uint32_t zipf(std::uint32_t count, double skew);
  /// An index, in proportion to its weight. Their sum must be above 0.
  std::size_t pick(std::span<const double> weights);

 private:
  std::uint64_t state_;
};

/// Zipf shares that add up to 1, with what would exceed `share_max` spread over the later ranks.
/// They are all equal if even that exceeds it.
[[nodiscard]] std::vector<double> clipped_zipf(std::size_t count, double skew, double share_max);

}  // namespace perdure::lab
