#include "process/checkpoint/redo_budget.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <map>

namespace perdure::process {
namespace {

constexpr Duration interval = 5s;

struct Host {
  /// The part of its cores' time that is used, at each time.
  std::function<double(Duration)> busy = [](Duration) { return 0.1; };
  bool has_slow_disks = false;
};

/// So many like processes, which each compute for `burst` in every `gap`, and were saved at once.
struct Fleet {
  Fleet(int processes, Duration burst, Duration gap, bool has_had_one = true,
        const Host& host = {}) {
    RedoBudget budget;
    CoreTicks ticks;
    budget.set_meter([&] { return ticks; });
    std::deque<RedoBudget::Share> shares;
    for (int i = 0; i < processes; ++i) {
      RedoBudget::Share& share =
          shares.emplace_back(budget, interval, 1s / 1ns * 3 * i / processes);
      if (has_had_one) share.on_checkpoint({}, {});
    }
    std::map<const RedoBudget::Share*, Duration> last;
    for (Duration time = 200ms; time < 120s; time += 200ms) {
      const auto used = static_cast<std::uint64_t>(100 * host.busy(time));
      ticks = {ticks.busy + used, ticks.idle + 100 - used};
      if (host.has_slow_disks) budget.on_slow_checkpoint();
      for (RedoBudget::Share& share : shares) {
        const bool is_early = share.wants_checkpoint(Instant(time), time / gap * burst);
        if (!is_early && (!has_had_one || time - last[&share] < interval)) continue;
        last[&share] = time;
        share.on_checkpoint(Instant(time), time / gap * burst);
        std::ignore = share.wants_checkpoint(Instant(time), time / gap * burst);
        if (!is_early) continue;
        ++by_period.at(time / 3s);
        if (time >= 90s) ++saved[time];
      }
    }
  }

  /// How many were saved early, at each time of the last half minute, and in each 3 s from the
  /// start.
  std::map<Duration, int> saved;
  std::array<int, 40> by_period{};
};

TEST(RedoBudget, AFewLightProcessesKeepTheirInterval) {
  EXPECT_TRUE(Fleet(4, 2ms, 1s).saved.empty());
}

TEST(RedoBudget, ManyAreSavedJustAfterABurstAndNotAllAtOnce) {
  const Fleet fleet(150, 2ms, 1s);
  EXPECT_EQ(fleet.saved.size(), 30);
  for (const auto& [time, count] : fleet.saved) {
    EXPECT_EQ(time % 1s, 0s);
    EXPECT_EQ(count, 50);
  }
}

TEST(RedoBudget, ThoseThatComputeEvenlyAreSavedAsOften) {
  const Fleet fleet(150, 400us, 200ms);
  EXPECT_EQ(fleet.saved.size(), 150);
  for (const auto& [time, count] : fleet.saved) EXPECT_EQ(count, 10);
}

TEST(RedoBudget, ANodeThatHasJustStartedAddsCheckpointsWithoutAStep) {
  const Fleet fleet(150, 2ms, 1s);
  EXPECT_EQ(fleet.by_period[0], 0);
  for (std::size_t period = 1; period < fleet.by_period.size(); ++period) {
    EXPECT_LE(fleet.by_period[period] - fleet.by_period[period - 1], 25) << period;
  }
}

TEST(RedoBudget, SpendsNothingOnBusyCoresOrSlowDisks) {
  EXPECT_TRUE(Fleet(150, 2ms, 1s, true, {.busy = [](Duration) { return 0.6; }}).saved.empty());
  EXPECT_TRUE(Fleet(150, 2ms, 1s, true, {.has_slow_disks = true}).saved.empty());
}

TEST(RedoBudget, StopsWithinSecondsOnceTheCoresFill) {
  const Fleet fleet(150, 2ms, 1s, true,
                    {.busy = [](Duration time) { return time < 78s ? 0.1 : 0.9; }});
  EXPECT_EQ(fleet.by_period[25], 150);
  EXPECT_TRUE(fleet.saved.empty());
}

TEST(CoreTicks, CountOnlyTheCoresThatMayBeUsed) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(1, &cores);
  const CoreTicks ticks = CoreTicks::parse(
      "cpu  1 10 10 910 60 10 0 0 10 0 0\ncpu0 0 0 900 0 0 0 0 0 0 0\n"
      "cpu1 10 0 10 60 10 0 0 10 0 0\nintr 1 2 3\n",
      cores);
  EXPECT_DOUBLE_EQ(ticks.busy_since({}), 0.3);
  EXPECT_EQ(CoreTicks{}.busy_since(ticks), 0);
}

TEST(RedoBudget, TheFirstOfALifeIsNeverEarly) {
  EXPECT_TRUE(Fleet(150, 2ms, 1s, false).saved.empty());
}

}  // namespace
}  // namespace perdure::process
