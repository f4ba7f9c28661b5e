#include "store/blobs/put_queue.h"

#include <gmock/gmock.h>

#include <deque>

#include "sim/machine.h"

namespace perdure::store {
namespace {

using ::testing::ElementsAre;

constexpr std::size_t blob_bytes = 4 << 20;

struct Owner {
  explicit Owner(sim::Machine& machine) : queue(machine.loop(), Urgency::bulk, [] {}) {}

  /// All are of one shard.
  void add_checkpoint(std::uint64_t process) {
    const auto start = [this, process](Task done) {
      begun.push_back(process);
      under_way.push_back(std::move(done));
      return Hold();
    };
    for (int i = 0; i < 5; ++i)
      holds.push_back(
          queue.add(ShardId{}, {.process = ProcessId{process}}, blob_bytes, start, [] {}));
    queue.step();
  }
  void finish_one() {
    std::exchange(under_way.front(), nullptr)();
    under_way.pop_front();
    queue.step();
  }

  PutQueue queue;
  std::vector<std::uint64_t> begun;
  std::deque<Task> under_way;
  std::vector<Hold> holds;
};

struct BulkPuts : ::testing::Test {
  sim::World world{1};
  sim::Machine machine{world, "node"};
  Owner& owner = machine.start<Owner>();
};

TEST_F(BulkPuts, EachCheckpointHasOneBlobUnderWayOnASlowDisk) {
  owner.add_checkpoint(1);
  owner.add_checkpoint(2);
  EXPECT_THAT(owner.begun, ElementsAre(1, 2));

  owner.finish_one();

  EXPECT_THAT(owner.begun, ElementsAre(1, 2, 1));
}

TEST_F(BulkPuts, OneThatHasWaitedLongHasMore) {
  owner.add_checkpoint(1);
  world.clock.run_for(8s);
  owner.finish_one();

  EXPECT_EQ(owner.under_way.size(), 2);
}

TEST_F(BulkPuts, OnAQuickOneItSoonHasMore) {
  owner.add_checkpoint(1);
  owner.finish_one();
  owner.finish_one();

  EXPECT_EQ(owner.under_way.size(), 2);
}

TEST_F(BulkPuts, ManyCheckpointsStayWithinWhatCanBePushed) {
  for (std::uint64_t process = 0; process < 8; ++process) owner.add_checkpoint(process);

  EXPECT_EQ(owner.under_way.size(), 4);
}

TEST(SmallPuts, ThatEachTakeSecondsHoweverFewThereAreDoNotQueueUp) {
  constexpr std::size_t bytes = 200 << 10;
  sim::World world{1};
  sim::Latency latency;
  sim::Loop loop{world.clock, world.chance, latency};
  PutQueue queue(loop, Urgency::background, [] {});
  std::vector<Hold> holds;
  const auto start = [&](Task done) {
    return loop.after(1s + loop.random() % 2000 * 1ms,
                      [done = std::move(done)]() mutable { std::exchange(done, nullptr)(); });
  };

  for (int tick = 0; tick < 600; ++tick) {
    holds.push_back(queue.add(ShardId{}, {.due = loop.now()}, bytes, start, [] {}));
    world.clock.run_for(50ms);
    queue.tick();
    queue.step();
  }

  EXPECT_LT(queue.waiting_bytes(), 2s / 50ms * bytes);
}

TEST(SmallPuts, OfAQuickShardDoNotWaitForThoseOfSlowOnes) {
  sim::World world{1};
  sim::Latency latency;
  sim::Loop loop{world.clock, world.chance, latency};
  PutQueue queue(loop, Urgency::background, [] {});
  std::vector<Hold> holds;
  Duration worst{};

  for (std::uint64_t tick = 0; tick < 600; ++tick) {
    const auto start = [&, is_quick = tick % 4 == 0, since = loop.now()](Task done) {
      if (is_quick && holds.size() > 300) worst = std::max(worst, loop.now() - since);
      return loop.after(is_quick ? 100ms : 3500ms,
                        [done = std::move(done)]() mutable { std::exchange(done, nullptr)(); });
    };
    holds.push_back(queue.add(ShardId{tick % 4}, {.due = loop.now()}, 300 << 10, start, [] {}));
    world.clock.run_for(50ms);
    queue.tick();
    queue.step();
  }

  EXPECT_LT(worst, 1s);
}

}  // namespace
}  // namespace perdure::store
