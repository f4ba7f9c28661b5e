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

/// Gives the nice of a thread at first, while it is favoured, of what it then starts, and at last.
std::array<int, 4> follow_favour() {
  return in_a_thread([] {
    const auto nice = [] { return ::getpriority(PRIO_PROCESS, 0); };
    const int before = nice();
    Hold favoured = favour(::gettid());
    const int during = nice();
    const int started = in_a_thread(nice);
    favoured = {};
    return std::array{before, during, started, nice()};
  });
}

TEST(Favour, IsNotGivenByALoopThatHasNone) {
  const std::array<int, 4> nices = follow_favour();
  EXPECT_EQ(nices[1], nices[0]);
}

TEST(Favour, LastsAsLongAsItsHoldAndIsNotPassedOn) {
  const Priority usual = Priority::of(0);
  const sched_param none{};
  if (::geteuid() != 0 || ::setpriority(PRIO_PROCESS, 0, -14) != 0) GTEST_SKIP() << "needs root";
  ::sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &none);

  const std::array<int, 4> nices = follow_favour();

  usual.give_to(0);
  EXPECT_EQ(nices, (std::array{0, -7, 0, 0}));
}

}  // namespace
}  // namespace perdure::io
