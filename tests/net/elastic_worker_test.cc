#include "io/elastic_worker.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <latch>
#include <vector>

#include "net/loop.h"

namespace perdure::io {
namespace {

std::ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

struct Elastic : testing::Test {
  void run_until(const std::function<bool()>& condition) {
    const Instant deadline = loop.now() + 1min;
    Timer poll(loop, [&] {
      if (condition() || loop.now() > deadline) return loop.stop();
      poll.set_after(5ms);
    });
    poll.set_after({});
    loop.run();
    EXPECT_TRUE(condition());
  }

  net::Loop loop;
  std::latch share_is_back{1};
  ElasticWorker worker{loop, "test", 4};
};

TEST_F(Elastic, JobsGetPastAnyNumberThatAreBlockedAndEachRunsOnce) {
  constexpr int hung = 100;
  constexpr int quick = 50;
  std::vector<std::atomic<int>> runs(hung + quick);
  int hung_done = 0;
  int quick_done = 0;
  for (int job = 0; job < hung; ++job) {
    worker.run([&, job] { ++runs[job], share_is_back.wait(); }, [&] { ++hung_done; });
  }
  for (int job = hung; job < hung + quick; ++job)
    worker.run([&, job] { ++runs[job]; }, [&] { ++quick_done; });

  run_until([&] { return quick_done == quick; });
  EXPECT_EQ(hung_done, 0);
  EXPECT_TRUE(worker.has_running_jobs());

  share_is_back.count_down();
  run_until([&] { return hung_done == hung; });
  EXPECT_FALSE(worker.has_running_jobs());
  EXPECT_EQ(quick_done, quick);
  for (const std::atomic<int>& count : runs) EXPECT_EQ(count, 1);
}

TEST_F(Elastic, TheFurtherThreadsEndWithTheirJobs) {
  const std::ptrdiff_t usual = count_threads();
  bool is_through = false;
  for (int job = 0; job < 20; ++job) worker.run([&] { share_is_back.wait(); }, [] {});
  worker.run([] {}, [&] { is_through = true; });
  run_until([&] { return is_through; });
  EXPECT_GT(count_threads(), 20);

  share_is_back.count_down();

  run_until([&] { return count_threads() <= usual; });
}

}  // namespace
}  // namespace perdure::io
