// Random mixes of workers on one MemoryRoom. What is granted must fit, and each waiter must run.

#include <gtest/gtest.h>

#include <list>
#include <memory>
#include <random>

#include "node/memory_room.h"
#include "sim/machine.h"

namespace perdure::node {
namespace {

using Claim = MemoryRoom::Claim;

constexpr std::uint64_t mib = 1 << 20;
constexpr std::uint64_t asleep_bytes = 4 * mib;
constexpr Duration stop_time_max = 20s;

struct Habits {
  std::uint64_t bytes = 0;
  Duration job{};
  Duration rest{};
  /// How long its last checkpoint takes.
  Duration stop_time{};
  /// What it asks for at first, and after a crash.
  Claim::Purpose purpose{};
};

/// Does jobs, and sleeps between them. Some of its jobs end with a crash or an upgrade.
class Worker {
 public:
  Worker(io::Loop& loop, MemoryRoom& room, Duration born, Habits habits)
      : loop_(loop), room_(room), born_(born), habits_(habits) {
    come_back(habits_.purpose);
  }

  [[nodiscard]] Duration longest_wait() const {
    return std::max(longest_wait_, waits_since_ ? loop_.now() - *waits_since_ : 0s);
  }
  [[nodiscard]] int evictions() const { return evictions_; }
  [[nodiscard]] bool is_working() const { return phase_ == Phase::working; }
  /// By its own account, which the room's must cover.
  [[nodiscard]] std::uint64_t true_bytes() const {
    return is_working() ? habits_.bytes : phase_ == Phase::asleep ? asleep_bytes : 0;
  }

 private:
  enum class Phase : std::uint8_t { stopped, asleep, working };

  Claim::Holder holder() {
    return {.born = [this] { return born_; },
            .can_stop = [] { return true; },
            .evict = std::bind_front(&Worker::on_evicted, this),
            .on_admitted = [this] { go_on(); }};
  }

  void come_back(Claim::Purpose purpose, bool is_asleep = false) {
    next_ = {};
    stop_ = {};
    phase_ = Phase::stopped;
    comes_to_sleep_ = is_asleep;
    claim_ = std::make_unique<Claim>(room_, holder());
    if (!waits_since_) waits_since_ = loop_.now();
    if (claim_->request(comes_to_sleep_ ? asleep_bytes : habits_.bytes, purpose)) go_on();
  }

  void go_on() {
    longest_wait_ = longest_wait();
    waits_since_.reset();
    if (std::exchange(comes_to_sleep_, false)) return sleep();
    phase_ = Phase::working;
    working_since_ = loop_.now();
    claim_->on_weighed(habits_.bytes);
    next_ = loop_.after(habits_.job, [this] { end_job(); });
  }

  void end_job() {
    switch (loop_.random() % 20) {
      case 0:
        return come_back(habits_.purpose);
      case 1:
        return come_back(Claim::Purpose::succession);
      case 2:
        if (claim_->can_be_passed_on()) claim_->pass_to(holder());
        [[fallthrough]];
      default:
        return sleep();
    }
  }

  void sleep() {
    phase_ = Phase::asleep;
    claim_->on_weighed(habits_.bytes, habits_.bytes - asleep_bytes);
    claim_->on_asleep();
    next_ = loop_.after(habits_.rest, [this] {
      waits_since_ = loop_.now();
      if (claim_->try_wake()) go_on();
    });
  }

  void on_evicted(MemoryRoom::Eviction why) {
    ++evictions_;
    if (why == MemoryRoom::Eviction::turn_over && is_working()) {
      EXPECT_GE(loop_.now() - working_since_, MemoryRoom::turn);
    }
    stop_ = loop_.after(habits_.stop_time, [this] {
      // It goes to the back of the line, so its wait starts over.
      longest_wait_ = longest_wait();
      waits_since_.reset();
      come_back(Claim::Purpose::take_turn, !is_working());
    });
  }

  io::Loop& loop_;
  MemoryRoom& room_;
  Duration born_;
  Habits habits_;
  std::unique_ptr<Claim> claim_;
  Phase phase_ = Phase::stopped;
  bool comes_to_sleep_ = false;
  Instant working_since_;
  std::optional<Instant> waits_since_;
  Duration longest_wait_{};
  int evictions_ = 0;
  Hold next_;
  Hold stop_;
};

struct Node {
  Node(sim::Machine& machine, const std::vector<Habits>& mix)
      : room(machine.loop(), {1000 * mib, 0.2}) {
    for (const Habits& habits : mix)
      workers.emplace_back(machine.loop(), room, machine.loop().random() % 1000 * 1s, habits);
  }

  MemoryRoom room;
  std::list<Worker> workers;
};

class MemoryModel : public ::testing::TestWithParam<int> {
 protected:
  template <typename Value>
  Value pick(std::initializer_list<Value> values) {
    return values.begin()[chance_() % values.size()];
  }

  std::vector<Habits> draw_mix(std::initializer_list<std::uint64_t> sizes_mib,
                               std::initializer_list<Duration> jobs,
                               std::initializer_list<Claim::Purpose> purposes) {
    std::vector<Habits> mix(3 + chance_() % 10);
    for (Habits& habits : mix) {
      habits = {.bytes = pick(sizes_mib) * mib,
                .job = pick(jobs) + chance_() % 1000 * 1ms,
                .rest = pick<Duration>({1s, 20s, 10min}),
                .stop_time = pick<Duration>({100ms, 2s, stop_time_max}),
                .purpose = pick(purposes)};
    }
    return mix;
  }

  const Node& run(const std::vector<Habits>& mix, Duration time) {
    const Node& node = machine_.start<Node>(mix);
    for (Duration passed{}; passed < time && !HasFailure(); passed += 500ms) {
      world_.clock.run_for(500ms);
      std::uint64_t bytes = 0;
      for (const Worker& worker : node.workers) bytes += worker.true_bytes();
      EXPECT_LE(bytes, node.room.held());
      if (std::ranges::count_if(node.workers, &Worker::is_working) > 1) {
        EXPECT_LE(node.room.held(), node.room.capacity());
      }
    }
    return node;
  }

 private:
  std::mt19937_64 chance_{static_cast<std::uint64_t>(GetParam())};
  sim::World world_{static_cast<std::uint64_t>(GetParam())};
  sim::Machine machine_{world_, "a"};
};

TEST_P(MemoryModel, EachWaiterRunsWithinATurnOfEachOther) {
  const std::vector<Habits> mix = draw_mix({30, 100, 300, 600, 900, 1500}, {2s, 40s, 4min, 100h},
                                           {Claim::Purpose::resume, Claim::Purpose::take_turn});

  const Node& node = run(mix, 3h);

  const Duration round = (MemoryRoom::turn + stop_time_max + 2s) * static_cast<int>(mix.size());
  for (const Worker& worker : node.workers) EXPECT_LE(worker.longest_wait(), round);
}

TEST_P(MemoryModel, ShortJobsOfAnySizeTakeTurnsAndNoneIsStopped) {
  const std::vector<Habits> mix =
      draw_mix({30, 100, 300, 600, 900}, {2s}, {Claim::Purpose::take_turn});

  const Node& node = run(mix, 30min);

  for (const Worker& worker : node.workers) {
    EXPECT_LE(worker.longest_wait(), 3s * static_cast<int>(mix.size()));
    EXPECT_EQ(worker.evictions(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MemoryModel, ::testing::Range(0, 40));

}  // namespace
}  // namespace perdure::node
