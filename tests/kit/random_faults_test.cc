#include <deque>
#include <random>

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

/// A node's part in a call: it logs outcomes late, settles only those, and after a crash sends
/// again every call whose outcome it had not logged.
class RandomFaults : public QueueTest, public ::testing::WithParamInterface<unsigned> {
 protected:
  struct Unlogged {
    Handle before;
    calls::Operation operation;
    CallId call;
    std::optional<std::string> seen;
  };

  void step() {
    const auto draw = random_() % 100;
    if (draw < 25) {
      issue(feed, enqueue(std::to_string(enqueued_++)));
    } else if (draw < 50 && dequeued_ < enqueued_ + 3) {
      ++dequeued_;
      issue(jobs, make_operation(PERDURE_OP_DEQUEUE_WAIT));
    } else if (draw < 70) {
      log_outcomes();
    } else if (draw < 73) {
      crash_node();
    } else if (draw < 76) {
      queue.restart();
    } else if (draw < 88) {
      (draw % 2 == 0 ? node_->tap.lose_replies : node_->tap.lose_requests) = draw % 3 == 0;
    } else if (draw < 91) {
      node_->tap.reset_links();
    }
    fake_disk().full = random_() % 20 == 0;
    world.run_for(random_() % 3000 * 1us);
    fake_disk().full = false;
  }

  void issue(Handle& handle, const calls::Operation& what) {
    Unlogged& entry = unlogged_[handle.id].emplace_back(handle, what);
    entry.call = life_->start(handle, what);
  }

  void crash_node() {
    for (auto& [handle, entries] : unlogged_) {
      for (Unlogged& entry : entries) {
        if (life_->answered(entry.call)) entry.seen = life_->wait(entry.call).SerializeAsString();
      }
    }
    const calls::Caller next = life_->next_life();
    life_.reset();
    node_.emplace(world);
    life_.emplace(*node_, next);
    for (auto& [handle, entries] : unlogged_) {
      for (Unlogged& entry : entries) {
        Handle again = entry.before;
        entry.call = life_->start(again, entry.operation);
      }
    }
  }

  void log_outcomes() {
    for (auto& [handle, entries] : unlogged_) {
      for (; !entries.empty() && life_->answered(entries.front().call); entries.pop_front()) {
        Unlogged& entry = entries.front();
        const Outcome outcome = life_->wait(entry.call);
        EXPECT_EQ(outcome.SerializeAsString(), entry.seen.value_or(outcome.SerializeAsString()));
        if (outcome.strings_size() > 0) received_.push_back(outcome.strings(0));
        ++entry.before.sequence;
        life_->settle(entry.before);
      }
    }
  }

  std::minstd_rand random_{GetParam()};
  std::optional<Node> node_{world};
  std::optional<Life> life_{std::in_place, *node_, life.next_life()};
  std::map<HandleId, std::deque<Unlogged>> unlogged_;
  int enqueued_ = 0;
  int dequeued_ = 0;
  std::vector<std::string> received_;
};

TEST_P(RandomFaults, EveryMessageArrivesOnceAndInOrder) {
  feed = open_jobs(life);
  for (int steps = 0; steps < 400; ++steps) step();
  while (enqueued_ < dequeued_) issue(feed, enqueue(std::to_string(enqueued_++)));
  node_->tap.lose_replies = node_->tap.lose_requests = false;
  world.run_for(30s);
  log_outcomes();

  EXPECT_FALSE(queue.fatal);
  ASSERT_EQ(received_.size(), dequeued_);
  for (int index = 0; index < dequeued_; ++index)
    ASSERT_EQ(received_[index], std::to_string(index));
  EXPECT_EQ(queue.count("messages"), enqueued_ - dequeued_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, ::testing::Range(1U, 21U));

}  // namespace
}  // namespace perdure::testing
