#include "net/loop.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/file.h"

namespace perdure::net {
namespace {

using ::testing::ElementsAre;

TEST(Loop, TimersFireInOrderUnlessTheirHoldIsDropped) {
  Loop loop;
  std::vector<int> fired;
  Hold dropped;
  const Hold first = loop.after(0ms, [&] {
    fired.push_back(1);
    dropped = {};
  });
  dropped = loop.after(1ms, [&] { fired.push_back(2); });
  const Hold last = loop.after(2ms, [&] {
    fired.push_back(3);
    loop.stop();
  });
  std::this_thread::sleep_for(3ms);  // All three are due in the same turn.

  loop.run();

  EXPECT_THAT(fired, ElementsAre(1, 3));
}

TEST(Loop, AWatchRunsUntilAllIsReadAndLeavesTheDescriptorAsItWas) {
  Loop loop;
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Fd out(ends[0]);
  const Fd in(ends[1]);
  ASSERT_TRUE(write_all(in.get(), "abc"));
  std::string got;
  Hold watch;
  watch = loop.watch(out.get(), [&] {
    ASSERT_EQ(::read(out.get(), &got.append(1, '?').back(), 1), 1);
    if (got.size() < 3) return;
    watch = {};
    loop.stop();
  });

  loop.run();

  EXPECT_EQ(got, "abc");
  EXPECT_EQ(::fcntl(out.get(), F_GETFL), O_RDONLY);
}

TEST(Loop, APlainFileIsAlwaysReady) {
  Loop loop;
  const Fd file(::memfd_create("plain", 0));
  int count = 0;
  const Hold watch = loop.watch(file.get(), [&] {
    if (++count == 3) loop.stop();
  });

  loop.run();

  EXPECT_EQ(count, 3);
}

TEST(Loop, AnEventIsKeptAcrossAStopAndDroppedWithItsHold) {
  Loop loop;
  std::array<Fd, 3> bells;
  std::array<Hold, 3> watches;
  std::vector<std::size_t> rung;
  for (std::size_t index = 0; index < bells.size(); ++index) {
    bells[index] = Fd(::eventfd(1, 0));
    watches[index] = loop.watch_eventfd(bells[index].get(), [&, index] {
      rung.push_back(index);
      watches[1] = {};
      loop.stop();
    });
  }

  loop.run();
  EXPECT_THAT(rung, ElementsAre(0));
  loop.run();
  EXPECT_THAT(rung, ElementsAre(0, 2));
}

TEST(Loop, NoJobsEndIsMissedWhetherTheLoopIsAsleepOrNot) {
  Loop loop;
  const auto worker = loop.make_worker("test", 3);
  constexpr int jobs = 5000;
  int started = 0;
  int finished = 0;
  const std::function<void()> start = [&] {
    if (++started > jobs) return;
    worker->run([] {}, [&] { ++finished == jobs ? loop.stop() : start(); });
  };
  start();
  start();

  loop.run();

  EXPECT_EQ(finished, jobs);
}

TEST(Loop, AWorkerWorksOffTheLoopAndFinishesOnItInOrder) {
  Loop loop;
  const auto worker = loop.make_worker("test", 1);
  const auto loop_thread = std::this_thread::get_id();
  std::vector<int> finished;
  for (int job = 0; job < 3; ++job) {
    worker->compute([] { return std::this_thread::get_id(); },
                    [&, job](std::thread::id worked_on) {
                      EXPECT_NE(worked_on, loop_thread);
                      EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                      finished.push_back(job);
                      if (job == 2) loop.stop();
                    });
  }

  loop.run();

  EXPECT_THAT(finished, ElementsAre(0, 1, 2));
}

TEST(Loop, ADestroyedWorkerReportsNothing) {
  Loop loop;
  auto worker = loop.make_worker("test", 1);
  std::atomic<bool> worked = false;
  worker->run([&] { worked = true; }, [] { ADD_FAILURE(); });
  while (!worked) std::this_thread::yield();

  worker.reset();
  loop.post([&] { loop.stop(); });
  loop.run();
}

TEST(Loop, ASignalRunsItsTaskEachTime) {
  Loop loop;
  int count = 0;
  const Hold hold = loop.on_signal(SIGUSR1, [&] {
    ++count;
    loop.stop();
  });

  for (int i = 0; i < 2; ++i) {
    ::raise(SIGUSR1);
    loop.run();
  }

  EXPECT_EQ(count, 2);
}

}  // namespace
}  // namespace perdure::net
