#include "lab/check/figures/footprint.h"

#include <gtest/gtest.h>

namespace perdure::lab::check {
namespace {

/// Of two machines, where `descriptors` gives the first one's at each second.
nlohmann::ordered_json footprint(int seconds, std::uint64_t (*descriptors)(int)) {
  Run run{.machines = {{"machine-0"}, {"machine-1"}}};
  for (int at = 0; at <= seconds; at += 5) {
    run.footprints.push_back({at * second, 1 << 20, descriptors(at), 1 << 20});
    if (at % 20 != 0) run.footprints.push_back({at * second, 1 << 20, 100, 1 << 20});
  }
  return footprint_of(run);
}

TEST(Footprint, WarmingUpIsNoGrowth) {
  const auto result = footprint(900, [](int at) -> std::uint64_t { return std::min(at, 300); });
  EXPECT_EQ(result["flat"], true);
  EXPECT_EQ(result["descriptors"][2], 400);
}

TEST(Footprint, ASteadyLeakIsNotFlat) {
  EXPECT_EQ(footprint(900, [](int at) -> std::uint64_t { return 100 + at / 10; })["flat"], false);
}

TEST(Footprint, AShortRunGivesNoAnswer) {
  EXPECT_TRUE(footprint(200, [](int) -> std::uint64_t { return 1; }).is_null());
}

}  // namespace
}  // namespace perdure::lab::check
