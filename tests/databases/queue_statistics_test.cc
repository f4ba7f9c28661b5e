// What a queue server reports of its queues and jobs, against a model, in SQLite and in Redis.

#include <random>

#include "metrics/page.h"
#include "tests/databases/support.h"

namespace perdure::testing {
namespace {

using Hours = std::chrono::hours;

/// Each step takes an hour of the server's clock. Ages are by the real one, so they are turned back
/// into times, to the hour.
class QueueStatistics : public ::testing::TestWithParam<bool> {
 protected:
  struct Job {
    std::size_t queue = 0;
    Hours added{};
    std::optional<Hours> taken_at;
  };

  QueueStatistics() {
    if (GetParam()) redis.emplace(Kind::redis);
    must(server.restart());
    Handle root = must(server.attach());
    for (const char* name : {"0", "1", "2"}) {
      queues.push_back(server.adopt(
          root, must(server.call(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {name})))));
    }
  }

  std::optional<std::int64_t> first_of(std::size_t queue, bool is_taken) {
    for (const auto& [id, job] : jobs) {
      if (job.queue == queue && job.taken_at.has_value() == is_taken) return id;
    }
    return std::nullopt;
  }

  void step(std::size_t queue, unsigned choice) {
    server.set_wall_time(++now);
    const auto ask = [&](std::uint32_t code, std::initializer_list<std::int64_t> numbers = {}) {
      return must(server.ask(queues[queue], make_operation(code, numbers, {"x"}))).outcome();
    };
    const auto waiting = first_of(queue, false);
    const auto taken = first_of(queue, true);
    if (choice < 40) {
      jobs[ask(PERDURE_OP_ENQUEUE).numbers(0)] = {queue, now};
    } else if (choice < 65) {
      ask(PERDURE_OP_TAKE);
      if (waiting) jobs[*waiting].taken_at = now;
    } else if (choice < 75) {
      ask(PERDURE_OP_DEQUEUE);
      if (waiting) jobs.erase(*waiting);
    } else if (choice < 88) {
      ask(PERDURE_OP_ACK, {taken.value_or(0)});
      if (taken) jobs.erase(*taken);
    } else if (choice < 97) {
      ask(PERDURE_OP_RELEASE, {taken.value_or(0), 1});
      if (taken) jobs[*taken].taken_at.reset();
    } else {
      must(server.restart());
    }
  }

  static Hours time_of(std::int64_t age_ms) {
    return std::chrono::round<Hours>(std::chrono::system_clock::now().time_since_epoch() -
                                     age_ms * 1ms);
  }

  void check() {
    metrics::Query query;
    query.set_queues("*");
    query.set_takers("*");
    metrics::Page page(metrics::Page::Reader::command, query);
    server.service().report(page);
    ASSERT_EQ(page.details().queues_size(), 3);
    std::size_t total = 0;
    for (const metrics::Queue& shown : page.details().queues()) {
      const std::size_t queue = std::stoul(shown.name());
      ASSERT_EQ(shown.waiting(), std::ranges::count_if(jobs, [&](const auto& one) {
                  return one.second.queue == queue && !one.second.taken_at;
                }));
      if (const auto first = first_of(queue, false)) {
        ASSERT_EQ(time_of(shown.oldest_waiting_ms()), jobs[*first].added);
      }
      total += shown.waiting() + shown.taken();
    }
    ASSERT_EQ(total, jobs.size());
    ASSERT_EQ(page.details().jobs_size(), page.value("perdure_queue_messages_taken"));
    for (const metrics::Job& shown : page.details().jobs()) {
      ASSERT_EQ(time_of(shown.taken_ms()), jobs.at(shown.id()).taken_at);
    }
  }

  ScratchFolder folder;
  std::optional<ScratchDatabase> redis;
  Driver server{
      [this] { return redis ? redis->new_data("queue-0")() : servers::open_queue(folder.path()); }};
  std::vector<Handle> queues;
  std::map<std::int64_t, Job> jobs;
  Hours now{1};
};

TEST_P(QueueStatistics, FollowEveryChangeAndEveryRestart) {
  std::minstd_rand random(1);
  // A backlog that is longer than what a store keeps in memory, and then its end.
  for (int turn = 0; turn < 1500; ++turn) {
    const std::size_t queue = turn < 300 ? 0 : random() % 3;
    step(queue, turn < 300 ? 0 : turn < 800 ? random() % 100 : 30 + random() % 70);
    ASSERT_NO_FATAL_FAILURE(check()) << "at turn " << turn;
  }
}

INSTANTIATE_TEST_SUITE_P(, QueueStatistics, ::testing::Bool(),
                         [](const auto& is) { return is.param ? "Redis" : "Sqlite"; });

}  // namespace
}  // namespace perdure::testing
