#include "process/checkpoint/burst_watch.h"

#include <gtest/gtest.h>

#include <random>

#include "process/checkpoint/schedule.h"

namespace perdure::process {
namespace {

/// Means over many programs, of how many bursts a crash would redo and of the time between
/// checkpoints.
struct Outcome {
  double redone = 0;
  Duration interval{};
};

/// Each program has bursts of 2 ms that are `gap` apart, and uses 1 ms a second otherwise.
template <typename Gap>
Outcome run_programs(Gap gap) {
  constexpr Duration step = 20ms;
  constexpr Duration span = 300s;
  constexpr int programs = 50;
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  double redone = 0;
  int checkpoints = 0;
  for (int program = 0; program < programs; ++program) {
    Schedule schedule(5s, {}, random());
    BurstWatch watch(5s);
    Instant next_burst(Duration(random() % Duration(1s).count()));
    Instant next_look;
    Instant saved_at;
    Duration cpu_time{};
    int unsaved = 0;
    for (Instant now; now < Instant(span); now += step) {
      cpu_time += step / 1000;
      for (; next_burst <= now; next_burst += gap(random), ++unsaved) cpu_time += 2ms;
      if (now >= next_look) {
        watch.look(now, cpu_time);
        next_look = now + 200ms + random() % 8 * step;
      }
      redone += unsaved;
      if (now < schedule.due()) continue;
      if (const auto burst = watch.on_checkpoint(now, cpu_time)) schedule.count_from(*burst);
      schedule.on_checkpoint(now, {}, cpu_time);
      EXPECT_LE(now - std::exchange(saved_at, now), 5s + step);
      unsaved = 0;
      ++checkpoints;
    }
  }
  return {redone / (programs * (span / step)), programs * span / checkpoints};
}

TEST(BurstWatch, MovesTheCheckpointsOfAProgramWithATimerToJustAfterItsBursts) {
  const Outcome outcome = run_programs([](auto&) { return 1s; });

  EXPECT_LT(outcome.redone, 2.2) << "at a random point it is 2.5";
  EXPECT_GT(outcome.interval, 4950ms);
}

TEST(BurstWatch, AddsFewCheckpointsWhereBurstsDoNotKeepToTheInterval) {
  const auto at_random = [](auto& random) {
    return std::chrono::duration_cast<Duration>(std::exponential_distribution<>()(random) * 1s);
  };

  EXPECT_GT(run_programs(at_random).interval, 4850ms);
  EXPECT_GT(run_programs([](auto&) { return 1400ms; }).interval, 4850ms);
}

}  // namespace
}  // namespace perdure::process
