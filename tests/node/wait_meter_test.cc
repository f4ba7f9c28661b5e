#include "node/wait_meter.h"

#include <gtest/gtest.h>

namespace perdure::node {
namespace {

class Waits : public ::testing::Test {
 protected:
  /// In each quarter of a second, so many jobs begin that have each waited so long.
  store::Delays after(Duration time, int jobs, Duration waited) {
    for (; time > 0s; time -= 250ms) {
      sample.at += 250ms;
      sample.jobs += jobs;
      sample.jobs_waited += jobs * waited;
      for (const auto& [pid, share] : shares_waited) waited_for_core_[pid] += 250 * share * 10us;
      meter_.look(sample);
    }
    store::Delays delays;
    meter_.add_to(delays);
    return delays;
  }

  WaitMeter::Sample sample;
  std::vector<WaitMeter::Program> programs;
  /// By pid, in percent.
  std::map<int, int> shares_waited;

 private:
  std::map<int, Duration> waited_for_core_;
  WaitMeter meter_{[this] { return programs; }, [this](int pid) { return waited_for_core_[pid]; }};
};

TEST_F(Waits, OfJobsAreTheMeanOfTheLastSecond) {
  EXPECT_EQ(after(5s, 100, 300ms).job_us(), 300'000);
  EXPECT_EQ(after(500ms, 100, 100ms).job_us(), 200'000);
  EXPECT_EQ(after(1s, 0, 0ms).job_us(), 0);
}

TEST_F(Waits, OfJobsThatNeverBeginCountIfThatLasts) {
  after(2s, 100, 1ms);
  sample.next_job = 400ms;

  EXPECT_EQ(after(250ms, 100, 1ms).job_us(), 1'000);
  EXPECT_EQ(after(1s, 100, 1ms).job_us(), 400'000);
}

TEST_F(Waits, ForACoreAreThoseOfTheBusiestPrograms) {
  for (int pid = 1; pid <= 100; ++pid) programs.push_back({pid, pid % 25 == 0 ? 0.6 : 0.001});
  shares_waited = {{25, 30}, {50, 30}, {75, 10}, {100, 10}};

  EXPECT_EQ(after(3s, 0, 0ms).core_us(), 250'000);

  shares_waited = {{25, 100}, {50, 100}, {75, 100}, {100, 100}};
  EXPECT_EQ(after(2s, 0, 0ms).core_us(), 4'000'000);

  programs.clear();
  EXPECT_EQ(after(2s, 0, 0ms).core_us(), 0);
}

}  // namespace
}  // namespace perdure::node
