#include "guest/host/stall_watch.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>

namespace perdure::guest {
namespace {

Duration own_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

/// The test's own thread stands in for the stub.
void compute_for(Duration time) {
  for (const Duration end = own_cpu_time() + time; own_cpu_time() < end;) {
  }
}

// A kernel that keeps no account of stolen time charges the pause to the thread that was running.
TEST(StubWatch, APauseOfTheVirtualMachineIsNotTakenForComputing) {
  StallWatch watch(::getpid(), ::gettid());
  ASSERT_TRUE(watch.look());

  compute_for(500ms);

  EXPECT_TRUE(watch.look());
}

TEST(StubWatch, OneThatComputesAtEveryLookIsGivenUpOn) {
  StallWatch watch(::getpid(), ::gettid());
  Result<> outlook = watch.look();

  for (int looks = 0; outlook && looks < 100; ++looks) {
    compute_for(StallWatch::look_interval);
    outlook = watch.look();
  }

  ASSERT_FALSE(outlook);
  EXPECT_EQ(outlook.error().message, "the host process computes when it should answer");
}

}  // namespace
}  // namespace perdure::guest
