#include "process/checkpoint/restore_queue.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace perdure::process {
namespace {

struct HeldWorker final : io::Worker {
  void run(Task work, Task done) override { jobs.emplace_back(std::move(work), std::move(done)); }
  std::vector<std::pair<Task, Task>> jobs;
};

TEST(RestoreQueue, TheLongestReplayGoesFirstAndEqualOnesKeepTheirOrder) {
  HeldWorker worker;
  RestoreQueue queue(worker);
  std::string worked;
  std::string finished;
  for (const auto& [name, length] : {std::pair('a', 0), {'b', 3}, {'c', 40}, {'d', 3}, {'e', 0}}) {
    queue.run(
        {.replay_length = static_cast<std::size_t>(length)}, [&, name] { worked += name; },
        [&, name] { finished += name; });
  }

  for (auto& [work, done] : worker.jobs) {
    work();
    done();
  }

  EXPECT_EQ(worked, "cbdae");
  EXPECT_EQ(finished, worked);
}

TEST(RestoreQueue, HoldersOfLeasesGoFirstAndTheShortestTermBeforeAll) {
  HeldWorker worker;
  RestoreQueue queue(worker);
  std::string worked;
  queue.run({.replay_length = 90}, [&] { worked += 'a'; }, [] {});
  queue.run({12s, 5}, [&] { worked += 'b'; }, [] {});
  queue.run({12s, 40}, [&] { worked += 'c'; }, [] {});
  queue.run({2s, 0}, [&] { worked += 'd'; }, [] {});

  for (auto& [work, done] : worker.jobs) work();

  EXPECT_EQ(worked, "dcba");
}

}  // namespace
}  // namespace perdure::process
