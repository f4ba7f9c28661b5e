#include "site/lifecycle/precedence.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

namespace perdure::site {
namespace {

int own_nice() { return ::getpriority(PRIO_PROCESS, 0); }

TEST(Precedence, IsNotPassedOnToWhatTheLoopStarts) {
  const auto in_a_thread = [](auto work) { return std::async(std::launch::async, work).get(); };
  if (!in_a_thread([] { return ::setpriority(PRIO_PROCESS, 0, -15) == 0; })) {
    GTEST_SKIP() << "needs root";
  }
  const auto [loop, worker] = in_a_thread([&] {
    ::setpriority(PRIO_PROCESS, 0, 0);
    EXPECT_TRUE(take_precedence());
    return std::pair(own_nice(), in_a_thread(own_nice));
  });
  EXPECT_EQ(loop, -15);
  EXPECT_EQ(worker, 0);
}

TEST(Precedence, CanBeTakenAfterAThreadHasBeenStartedAheadOfPrograms) {
  const auto in_a_thread = [](auto work) { return std::async(std::launch::async, work).get(); };
  const bool may_outrank = in_a_thread([] { return ::setpriority(PRIO_PROCESS, 0, -15) == 0; });
  in_a_thread([&] {
    if (::setpriority(PRIO_PROCESS, 0, 0) != 0) return;
    {
      const Hold outranking = outrank_programs_meanwhile();
      EXPECT_TRUE(!may_outrank || in_a_thread(own_nice) == -10);
    }
    EXPECT_EQ(own_nice(), 0);
  });
}

TEST(Precedence, LeavesAPriorityThatTheOperatorChose) {
  const auto try_it = [] {
    ::setpriority(PRIO_PROCESS, 0, 19);
    return !take_precedence() && own_nice() == 19;
  };
  EXPECT_TRUE(std::async(std::launch::async, try_it).get());
}

TEST(Precedence, IsRefusedToAnOrdinaryUser) {
  const auto try_it = [] {
    const rlimit none{};
    ::setpriority(PRIO_PROCESS, 0, 0);
    ::setrlimit(RLIMIT_NICE, &none);
    std::ignore = ::setuid(65534);
    ::_exit(take_precedence() ? 0 : 3);
  };
  EXPECT_EXIT(try_it(), ::testing::ExitedWithCode(3), "");
}

}  // namespace
}  // namespace perdure::site
