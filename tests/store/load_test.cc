#include "store/load.h"

#include <gtest/gtest.h>

#include "store/delay_meter.h"
#include "store/log/answer_times.h"

namespace perdure::store {
namespace {

TEST(Load, CountsEachWaitAsOftenAsACallMeetsIt) {
  Delays delays;
  delays.set_loop_us(2'000);
  delays.set_job_us(10'000);
  delays.set_core_us(5'000);
  delays.set_write_us(3'000);
  delays.set_link_us(7'000);
  delays.set_checkpoint_us(400'000);

  EXPECT_EQ(Load(delays).for_cpu(), 41ms);
  EXPECT_EQ(Load(delays).total(), 151ms);
  EXPECT_EQ(Load(delays).describe(), "loop 16, jobs 20, core 5, disk 3, link 7, checkpoints 100");
}

TEST(DelayMeter, ShowsAStallAtOnceAndForOneSecond) {
  Instant now;
  DelayMeter meter(now);
  const auto tick_for = [&](Duration time) {
    for (Ticks left = ticks(time); left > 0; --left) meter.on_tick(now += tick_length);
  };
  tick_for(1500ms);
  ASSERT_EQ(meter.delays().loop_us(), 0);

  meter.on_tick(now += tick_length + 500ms);
  EXPECT_EQ(meter.delays().loop_us(), 50'000);

  tick_for(1s);
  EXPECT_EQ(meter.delays().loop_us(), 0);
}

TEST(DelayMeter, CountsAWriteThatDoesNotEnd) {
  Instant now;
  DelayMeter meter(now);
  EXPECT_FALSE(meter.delays().has_write_us());

  meter.on_writing(now);
  for (Ticks left = ticks(3s); left > 0; --left) meter.on_tick(now += tick_length);

  EXPECT_EQ(meter.delays().write_us(), 3'000'000);
}

TEST(AnswerTimes, BlameTheLinkOnlyIfEveryFollowerIsSlow) {
  AnswerTimes times;
  const auto answer = [&](const std::map<std::uint64_t, Duration>& answers) {
    for (const auto& [node, taken] : answers) times.on_answer(NodeId{node}, taken, false);
    for (Ticks left = ticks(500ms); left > 0; --left) times.tick(NodeId{0});
    return times.quickest();
  };

  EXPECT_EQ(answer({{1, 900ms}}), 0ms);
  EXPECT_EQ(answer({{1, 900ms}, {2, 4ms}}), 4ms);
  EXPECT_EQ(answer({{0, 1ms}, {1, 900ms}, {2, 700ms}}), 700ms);
  EXPECT_EQ(answer({}), 700ms);
  answer({});
  EXPECT_EQ(answer({}), 0ms);
}

}  // namespace
}  // namespace perdure::store
