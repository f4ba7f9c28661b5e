#include "lab/check/figures/footprint.h"

#include <algorithm>
#include <array>
#include <map>

namespace perdure::lab::check {
namespace {

constexpr double growth_max = 1.1;
constexpr std::size_t samples_min = 5;

/// One sample from every machine.
using Census = std::vector<FootprintSample>;
using Figure = std::uint64_t FootprintSample::*;

std::uint64_t median_total(const std::vector<Census>& censuses, Figure figure) {
  std::vector<std::uint64_t> totals;
  for (const Census& census : censuses) {
    std::uint64_t& total = totals.emplace_back();
    for (const FootprintSample& sample : census) total += sample.*figure;
  }
  std::ranges::sort(totals);
  return totals[totals.size() / 2];
}

}  // namespace

nlohmann::ordered_json footprint_of(const Run& run) {
  std::map<Time, Census> by_time;
  for (const FootprintSample& sample : run.footprints) {
    if (sample.time >= run.load.from) by_time[sample.time].push_back(sample);
  }
  if (by_time.empty()) return {};
  const Time length = by_time.rbegin()->first - run.load.from + 1;
  std::array<std::vector<Census>, 3> thirds;
  for (const auto& [time, census] : by_time) {
    if (census.size() != run.machines.size()) continue;
    thirds.at((time - run.load.from) * 3 / length).push_back(census);
  }
  const auto is_thin = [](const auto& third) { return third.size() < samples_min; };
  if (to_seconds(length) < footprint_run_min_s || std::ranges::any_of(thirds, is_thin)) return {};

  nlohmann::ordered_json footprint = {{"flat", true}};
  const auto add = [&](const char* name, Figure figure, int unit_bits) {
    std::vector<std::uint64_t> medians;
    for (const auto& third : thirds) {
      medians.push_back(median_total(third, figure));
      footprint[name].push_back(medians.back() >> unit_bits);
    }
    if (static_cast<double>(medians[2]) > growth_max * static_cast<double>(medians[1])) {
      footprint["flat"] = false;
    }
  };
  add("memory_mib", &FootprintSample::memory_bytes, 20);
  add("descriptors", &FootprintSample::descriptors, 0);
  add("disk_mib", &FootprintSample::disk_bytes, 20);
  return footprint;
}

}  // namespace perdure::lab::check
