#include "io/priority.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <future>

namespace perdure::io {
namespace {

auto in_a_thread(auto work) { return std::async(std::launch::async, work).get(); }

/// Zero on a kernel that has one slice for all.
Duration own_slice() {
  std::array<std::uint64_t, 6> settings{};
  ::syscall(SYS_sched_getattr, 0, settings.data(), sizeof settings, 0);
  return Duration(settings[3]);
}

TEST(ShortSlices, AreNotPassedOnToWhatTheLoopStarts) {
  const Duration usual = own_slice();
  if (usual == Duration{} || ::getpriority(PRIO_PROCESS, 0) < 0) {
    GTEST_SKIP() << "needs Linux 6.12, and no raised priority";
  }
  const auto [loop, worker] = in_a_thread([] {
    take_short_slices();
    return std::pair(own_slice(), in_a_thread(own_slice));
  });
  EXPECT_EQ(loop, 100us);
  EXPECT_GT(worker, 100us);
}

TEST(ShortSlices, CostNoThreadAPriorityThatTheOperatorChose) {
  const auto raise = [] { return ::setpriority(PRIO_PROCESS, 0, -5) == 0; };
  if (!in_a_thread(raise)) GTEST_SKIP() << "needs root";
  const int workers_nice = in_a_thread([&] {
    raise();
    take_short_slices();
    return in_a_thread([] { return ::getpriority(PRIO_PROCESS, 0); });
  });
  EXPECT_EQ(workers_nice, -5);
}

}  // namespace
}  // namespace perdure::io
