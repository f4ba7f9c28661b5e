// Random calls, batches and restarts must get the same answers from a database as from SQLite.

#include <deque>
#include <random>

#include "calls/jobs.h"
#include "tests/databases/support.h"

namespace perdure::testing {
namespace {

/// What text in a database, or a query built from it, could stumble over.
const std::vector<std::string> awkward{"a",         "A",     "it's; --",  "é€😀",
                                       "\xff",      "\\xff", "\\x5c",     "\\\xc3",
                                       "{a,\"b\"}", "NULL",  {"a\0b", 3}, {"a\0c", 3}};

class SameAnswers : public ::testing::Test {
 protected:
  static constexpr int processes = 3;

  struct Side {
    Driver server;
    std::vector<Handle> handles;
  };

  void start(const conformance::Open& reference, const conformance::Open& other) {
    sides_.emplace_back(Driver(reference));
    sides_.emplace_back(Driver(other));
    for (Side& side : sides_) must(side.server.restart());
  }

  /// With a name, a handle to that queue.
  void add_handle(std::size_t place, const std::string& queue = "") {
    for (Side& side : sides_) {
      Handle handle = must(side.server.attach({1, place % processes}));
      if (!queue.empty()) {
        handle = side.server.adopt(
            handle,
            must(side.server.call(handle, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {queue}))));
      }
      side.handles.resize(std::max(side.handles.size(), place + 1));
      side.handles[place] = handle;
    }
  }

  /// Sends both the same batch, and then may restart them.
  void compare(const std::vector<std::pair<std::size_t, calls::Operation>>& batch) {
    const bool restarts = draw(8) == 0;
    const std::size_t settled = draw(sides_[0].handles.size());
    std::vector<std::vector<calls::Answer>> answers;
    for (Side& side : sides_) {
      const calls::Settle settle = side.handles[settled].settle();
      std::vector<calls::Call> calls;
      for (const auto& [place, operation] : batch) {
        Handle none{.process = side.handles[place].process};
        const bool has_handle = operation.code() != PERDURE_OP_END_PROCESS;
        calls.push_back((has_handle ? side.handles[place] : none).call(operation));
      }
      answers.push_back(must(side.server.send(calls, {settle})));
      if (restarts) must(side.server.restart());
    }
    for (std::size_t index = 0; index < batch.size(); ++index) {
      ASSERT_EQ(answers[0][index].SerializeAsString(), answers[1][index].SerializeAsString())
          << "operation " << std::hex << batch[index].second.code();
      ++(answers[0][index].outcome().error() == 0 ? successes_ : refusals_);
    }
  }

  std::int64_t draw(std::size_t below) { return static_cast<std::int64_t>(random_() % below); }
  std::string name() { return awkward[draw(awkward.size())]; }
  std::string payload(std::size_t large) {
    return draw(40) == 0 ? std::string(large, name().back()) : draw(9) == 0 ? "" : name() + name();
  }

  void TearDown() override {
    EXPECT_GT(successes_, 500);
    EXPECT_GT(refusals_, 100);
  }

  std::mt19937_64 random_{1};
  std::deque<Side> sides_;
  int successes_ = 0;
  int refusals_ = 0;
};

TEST_F(SameAnswers, LedgerOnPostgres) {
  ScratchDatabase database(Kind::postgres);
  start(conformance::in_folders(servers::open_ledger)(), database.new_data());
  for (int place = 0; place < processes; ++place) add_handle(place);

  for (int turn = 0; turn < 150 && !HasFailure(); ++turn) {
    std::vector<std::pair<std::size_t, calls::Operation>> batch;
    const auto add = [&](std::size_t place, calls::Operation it) {
      batch.emplace_back(place, std::move(it));
    };
    for (int left = draw(20); left > 0; --left) {
      const std::int64_t kind = draw(10);
      if (kind == 0) {
        add(draw(processes), make_operation(PERDURE_OP_OPEN_ACCOUNT,
                                            {draw(4) == 0 ? INT64_MAX - 50 : 500}, {name()}));
      } else if (kind == 1) {
        add(draw(processes), make_operation(PERDURE_OP_BALANCE, {}, {name()}));
      } else {
        add(draw(processes), transfer(draw(200), name(), name(), payload(64 << 10)));
      }
    }
    compare(batch);
    // Behind its own process's entries alone, since other processes' calls may pass it.
    std::erase_if(batch, [](const auto& call) { return call.first != 0; });
    add(0, make_operation(PERDURE_OP_ENTRIES, {draw(turn * 3 + 1), draw(250)},
                          {draw(2) == 0 ? name() : "", draw(2) == 0 ? "process-1" : ""}));
    compare(batch);
  }
}

TEST_F(SameAnswers, QueueOnRedis) {
  constexpr int handles = 6;
  // A server waits out a first rewrite of the log, which these restarts would not.
  ScratchDatabase database(Kind::redis, {"--auto-aof-rewrite-percentage", "0"});
  start(conformance::in_folders(servers::open_queue)(), database.new_data());
  const auto queue_of = [](std::size_t place) { return awkward[awkward.size() - 1 - place % 2]; };
  for (int place = 0; place < handles; ++place) add_handle(place, queue_of(place));

  std::int64_t enqueued = 0;
  for (int turn = 0; turn < 300 && !HasFailure(); ++turn) {
    std::vector<std::pair<std::size_t, calls::Operation>> batch;
    for (int left = draw(30); left > 0; --left) {
      // The queues fill and empty by turns.
      const bool enqueues = draw(10) < (turn / 30 % 2 == 0 ? 5 : 1);
      enqueued += enqueues ? 1 : 0;
      constexpr std::array<std::uint32_t, 8> codes{
          PERDURE_OP_DEQUEUE, PERDURE_OP_DEQUEUE, PERDURE_OP_TAKE,         PERDURE_OP_TAKE,
          PERDURE_OP_ACK,     PERDURE_OP_ACK,     PERDURE_OP_QUEUE_LENGTH, PERDURE_OP_END_PROCESS};
      batch.emplace_back(
          draw(handles),
          enqueues ? make_operation(PERDURE_OP_ENQUEUE, {}, {payload(1 << 20)})
                   : make_operation(codes[draw(draw(5) == 0 ? 8 : 7)], {enqueued - draw(20)}));
    }
    const std::size_t closed = draw(handles * 4);
    if (closed < handles) batch.emplace_back(closed, make_operation(PERDURE_OP_CLOSE));
    compare(batch);
    if (closed < handles) add_handle(closed, queue_of(closed));
  }
}

TEST_F(SameAnswers, KeysOnRedis) {
  constexpr int handles = 4;
  ScratchDatabase database(Kind::redis, {"--auto-aof-rewrite-percentage", "0"});
  start(conformance::in_folders(servers::open_queue)(), database.new_data());
  for (int place = 0; place < handles; ++place) add_handle(place, place % 2 == 0 ? "a" : "b");

  const auto any = [&] {
    const std::string key = std::string(awkward[draw(awkward.size())]) + std::to_string(draw(9));
    const std::string client = draw(2) == 0 ? "" : "a \"b\"";
    const std::string& body = awkward[draw(2)];
    switch (draw(8)) {
      case 0:
        return make_operation(PERDURE_OP_ENQUEUE_ONCE, {}, {body, key, client});
      case 1:
        return make_operation(PERDURE_OP_ENQUEUE_BATCH_ONCE, {},
                              {calls::pack_batch({{body, key}}), key, client});
      case 2:
        return make_operation(PERDURE_OP_KEEP_KEYS, {0, 500 + draw(20'000)});
      case 3:
        return make_operation(PERDURE_OP_DEQUEUE);
      case 4:
        return make_operation(PERDURE_OP_TAKE);
      case 5:
        return make_operation(PERDURE_OP_ACK, {draw(200)}, {key});
      default:
        return make_operation(PERDURE_OP_JOB, {draw(2)}, {key, client});
    }
  };
  for (int turn = 0; turn < 200 && !HasFailure(); ++turn) {
    std::vector<std::pair<std::size_t, calls::Operation>> batch;
    for (int left = draw(60); left > 0; --left) batch.emplace_back(draw(handles), any());
    compare(batch);
  }
}

}  // namespace
}  // namespace perdure::testing
