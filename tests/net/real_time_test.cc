#include "io/real_time.h"

#include <gtest/gtest.h>

namespace perdure::io {
namespace {

/// A thread that gets a third of a core unless it is raised.
class RealTimeTest : public ::testing::Test {
 protected:
  /// In each millisecond it wants so much of a core.
  void work(Duration span, Duration wanted) {
    constexpr Duration step = 100us;
    raised_time = longest_raised = {};
    Duration streak{};
    for (const Instant until = now + span; now < until;) {
      const Instant next = now + 1ms;
      for (Duration done{}; done < wanted && now < next;) {
        const Duration got = is_raised || has_own_core ? step : step / 3;
        done += got;
        cpu_time += got;
        raised_time += is_raised ? step : 0us;
        streak = is_raised ? streak + step : 0us;
        longest_raised = std::max(longest_raised, streak);
        policy.on_busy_until(now += step);
      }
      if (now < next) streak = {};
      policy.on_asleep_until(now = next);
    }
  }

  Instant now{1h};
  Duration cpu_time{};
  bool has_own_core = false;
  bool has_quota = false;
  bool is_refused = false;
  bool is_raised = false;
  int changes = 0;
  Duration raised_time{};
  Duration longest_raised{};
  RealTime policy{{.cpu_time = [this] { return cpu_time; },
                   .hold_spell = [this](bool is_wanted) { return is_wanted && !has_quota; },
                   .raise =
                       [this](bool is_wanted) {
                         ++changes;
                         return is_raised = is_wanted && !is_refused;
                       }},
                  now};
};

TEST_F(RealTimeTest, ALoopThatGetsTheCoresThatItWantsIsLeftAlone) {
  has_own_core = true;
  work(10s, 1ms);
  EXPECT_EQ(changes, 0);
}

TEST_F(RealTimeTest, OneThatWaitsForCoresIsRaisedUntilItIsQuiet) {
  work(200ms, 300us);
  EXPECT_TRUE(is_raised);
  work(10s, 300us);
  EXPECT_EQ(changes, 1);

  work(5s, 0us);

  EXPECT_FALSE(is_raised);
}

TEST_F(RealTimeTest, OneThatNeverSleepsLeavesItsCoreToOthersEveryFewMilliseconds) {
  work(10s, 1ms);
  EXPECT_GT(raised_time, 5500ms);
  EXPECT_LT(raised_time, 6100ms);
  EXPECT_LT(longest_raised, 11ms);
}

TEST_F(RealTimeTest, AQuotaEndsASpellAndBarsTheNext) {
  work(1s, 300us);
  has_quota = true;
  work(2s, 300us);

  work(10s, 300us);

  EXPECT_EQ(raised_time, 0s);
}

TEST_F(RealTimeTest, ARefusalIsSeldomRepeated) {
  is_refused = true;
  work(10s, 300us);
  EXPECT_LE(changes, 5);
}

TEST_F(RealTimeTest, AThreadThatWasDemotedIsRaisedAgain) {
  work(1s, 300us);
  is_raised = false;

  policy.forget();
  work(1ms, 300us);

  EXPECT_TRUE(is_raised);
}

}  // namespace
}  // namespace perdure::io
