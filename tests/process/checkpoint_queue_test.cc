#include "process/checkpoint/checkpoint_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/machine.h"

namespace perdure::process {
namespace {

using ::testing::ElementsAre;

class CheckpointTurns : public ::testing::Test {
 protected:
  static constexpr std::size_t mib = 1 << 20;

  void ask(int number, CheckpointQueue::Request request) {
    request.on_turn = [this, number] { called.push_back(number); };
    turns.try_emplace(number, queue, std::move(request));
  }
  /// They are due now, and in the order of their numbers.
  void ask_many(int count, std::size_t bytes) {
    for (int i = 0; i < count; ++i) ask(i, {.deadline = loop.now(), .bytes = bytes});
    world.clock.run_for(1ms);
  }
  void store(int number) {
    turns.at(number).on_stored();
    turns.erase(number);
  }
  /// Stores them in order, one in each `gap`, and returns how many are under way after that.
  std::size_t store_one_in(Duration gap, int count) {
    for (int i = 0; i < count; ++i) {
      store(i);
      world.clock.run_for(gap);
    }
    return called.size() - count;
  }
  /// A node's 200 processes, in eight shards, each ask 5 s after their last turn. Gives the longest
  /// wait for a turn in the second half of a minute.
  Duration worst_delay(const std::function<Duration(int shard)>& flight) {
    std::map<int, Hold> timers;
    const std::function<void(int)> begin = [&](int number) {
      const auto on_turn = [&, number] {
        timers[number] = loop.after(flight(number % 8), [&, number] {
          store(number);
          timers[number] = loop.after(5s - flight(number % 8), [&, number] { begin(number); });
        });
      };
      turns.try_emplace(number, queue,
                        CheckpointQueue::Request{.shard = ShardId(number % 8),
                                                 .deadline = loop.now(),
                                                 .bytes = 300 << 10,
                                                 .on_turn = on_turn});
    };
    for (int i = 0; i < 200; ++i) timers[i] = loop.after(i * 25ms, [&, i] { begin(i); });
    world.clock.run_for(30s);
    Duration worst{};
    for (int i = 0; i < 300; ++i) {
      world.clock.run_for(100ms);
      worst = std::max(worst, queue.delay());
    }
    turns.clear();
    return worst;
  }
  int frugal_of_100() {
    int count = 0;
    for (int i = 0; i < 100; ++i) count += queue.must_be_frugal() ? 1 : 0;
    return count;
  }

  sim::World world{1};
  sim::Latency latency;
  sim::Loop loop{world.clock, world.chance, latency};
  CheckpointQueue queue{loop};
  std::map<int, CheckpointQueue::Turn> turns;
  std::vector<int> called;
};

TEST_F(CheckpointTurns, ComeToTheMostOverdueFirst) {
  for (const int number : {3, 5, 1, 4, 0, 2}) {
    ask(number, {.deadline = loop.now() - 10s + number * 1s, .bytes = mib});
  }
  world.clock.run_for(1s);

  EXPECT_THAT(called, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(queue.delay(), 7s);
}

TEST_F(CheckpointTurns, AreFewOnASlowDisk) {
  ask_many(1000, mib);

  EXPECT_LE(store_one_in(500ms, 100), 9);
}

TEST_F(CheckpointTurns, AreManyOnAFastDiskButStillBounded) {
  ask_many(1000, mib);

  EXPECT_EQ(store_one_in(5ms, 500), 64);
}

TEST_F(CheckpointTurns, DoNotQueueUpWhileEachIsStoredInTime) {
  EXPECT_LT(worst_delay([](int) { return 3300ms; }), 1s);
}

TEST_F(CheckpointTurns, OfQuickShardsDoNotWaitForThoseOfSlowOnes) {
  EXPECT_LT(worst_delay([](int shard) { return shard == 0 ? 200ms : 4900ms; }), 1s);
}

TEST_F(CheckpointTurns, OfSmallOnesDoNotWaitForLargeOrFirstOnes) {
  ask_many(10, 1000 * mib);
  ask(10, {.is_first = true, .bytes = mib});
  ask(11, {.deadline = loop.now() + 5s, .bytes = mib});
  world.clock.run_for(1ms);

  EXPECT_THAT(called, ElementsAre(0, 1, 2, 3, 11));
}

TEST_F(CheckpointTurns, OfAShardThatStoresNothingHoldUpNoOtherAndDoNotPileUp) {
  ask_many(100, mib);
  ask(100, {.shard = ShardId{1}, .deadline = loop.now(), .bytes = mib});

  world.clock.run_for(1min);

  EXPECT_THAT(called, ElementsAre(0, 1, 2, 3, 100));
}

TEST_F(CheckpointTurns, AreFrugalAfterAWaitAndThenLessAndLess) {
  ask_many(5, mib);
  EXPECT_EQ(frugal_of_100(), 0);
  world.clock.run_for(500ms);
  store(0);
  world.clock.run_for(1s);
  EXPECT_EQ(frugal_of_100(), 100);

  world.clock.run_for(14s);
  EXPECT_NEAR(frugal_of_100(), 50, 20);
  world.clock.run_for(11s);
  EXPECT_EQ(frugal_of_100(), 0);
}

}  // namespace
}  // namespace perdure::process
