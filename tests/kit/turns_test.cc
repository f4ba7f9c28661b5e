// Who waits for whom at a server.

#include <nlohmann/json.hpp>

#include "kit/core/engine.h"
#include "servers/ledger/ledger.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

using Answers = std::map<std::uint64_t, Outcome>;
using ::testing::IsEmpty;
using ::testing::Key;

/// A ledger's engine, step by step. Each process has one handle.
struct Turns : ::testing::Test {
  Turns() {
    const std::uint64_t attach = send(1, make_operation(PERDURE_OP_ATTACH));
    root = run_batch().at(attach).opened();
    for (const char* account : {"a", "b", "c"}) {
      send(1, make_operation(PERDURE_OP_OPEN_ACCOUNT, {1'000'000}, {account}));
    }
    run_batch();
  }

  static calls::Operation transfer(std::string_view memo = "") {
    return make_operation(PERDURE_OP_TRANSFER, {1}, {"a", "b", memo});
  }

  kit::Arrivals arrival(std::uint64_t process, calls::Operation operation) {
    calls::Call call;
    call.set_ticket(++last_ticket);
    call.set_process_name(std::to_string(process));
    calls::Request& request = *call.mutable_request();
    request.set_process(ProcessId{process, 0}.bytes());
    request.set_handle(1);
    request.set_sequence(sequences[process] += calls::is_read(operation) ? 0 : 1);
    *request.mutable_capability() = root;
    *request.mutable_operation() = std::move(operation);
    kit::Arrivals one(1);
    EXPECT_TRUE(one.front().parse(kit::Arrival::Kind::call, call.SerializeAsString()));
    return one;
  }

  std::uint64_t send(std::uint64_t process, calls::Operation operation) {
    engine->accept(arrival(process, std::move(operation)));
    return last_ticket;
  }

  static Answers take(kit::Replies& replies) {
    Answers answers;
    for (std::size_t item = 0; item < replies.items().size(); ++item) {
      calls::ToClient reply;
      EXPECT_TRUE(reply.ParseFromString(std::string(replies.answer_of(item))));
      for (const calls::Answer& one : reply.answers()) answers[one.ticket()] = one.outcome();
    }
    replies.clear();
    return answers;
  }

  Answers end_batch() const {
    engine->sync();
    EXPECT_TRUE(engine->conclude());
    Answers answers = take(engine->replies());
    answers.merge(take(engine->early_replies()));
    return answers;
  }

  Answers run_batch() const {
    engine->execute({});
    return end_batch();
  }

  Outcome await(std::uint64_t ticket) const {
    for (int batch = 0; batch < 100; ++batch) {
      if (Answers answers = run_batch(); answers.contains(ticket)) return answers.at(ticket);
    }
    return calls::refusal(ETIMEDOUT);
  }

  World world;
  ScratchFolder folder;
  kit::Program program = servers::open_ledger(folder.path()).value();
  std::unique_ptr<kit::Engine> engine =
      kit::Engine::start(*program.backend, *program.service, {.name = "ledger-0"}).value();
  calls::Capability root;
  std::uint64_t last_ticket = 0;
  std::map<std::uint64_t, std::uint64_t> sequences;
};

TEST_F(Turns, ANewCallDoesNotWaitBehindABacklogWhichRunsInFullBatches) {
  for (int count = 0; count < 3000; ++count) send(1 + (count % 10), transfer());
  EXPECT_EQ(run_batch().size(), 512);

  const std::uint64_t call = send(11, transfer());

  EXPECT_TRUE(run_batch().contains(call));
}

TEST_F(Turns, LargeWritesShareTheirBatchWithOthersAndKeepItShort) {
  for (int count = 0; count < 100; ++count) send(1, transfer(std::string(64 << 10, 'm')));
  const std::uint64_t call = send(2, transfer());

  const Answers answers = run_batch();

  EXPECT_THAT(answers.at(call).numbers(0), 2);
  EXPECT_LE(answers.size(), 17);
}

TEST_F(Turns, OnlyAReadThatShowsAnUnsyncedWriteWaitsForItsSync) {
  const auto balance = [](auto name) { return make_operation(PERDURE_OP_BALANCE, {}, {name}); };
  const std::uint64_t before = send(2, balance("a"));
  send(1, transfer());
  send(1, balance("c"));
  send(3, balance("a"));
  const std::uint64_t other = send(4, balance("c"));

  engine->execute({});
  EXPECT_THAT(take(engine->early_replies()), ElementsAre(Key(before), Key(other)));

  ASSERT_TRUE(engine->is_staged());
  engine->accept_beside_sync(arrival(5, balance("c")));
  EXPECT_THAT(take(engine->early_replies()).at(last_ticket), HasNumbers(1'000'000));
  engine->accept_beside_sync(arrival(6, transfer()));
  engine->accept_beside_sync(arrival(6, balance("c")));
  engine->accept_beside_sync(arrival(1, balance("c")));
  engine->accept_beside_sync(arrival(7, balance("b")));
  EXPECT_THAT(take(engine->early_replies()), IsEmpty());

  EXPECT_EQ(end_batch().size(), 3);
  EXPECT_EQ(run_batch().size(), 4);
}

TEST_F(Turns, TheReadsBesideASyncAreBoundedAsABatchIs) {
  constexpr std::size_t readers = 100'000;
  send(1, transfer());
  engine->execute({});
  ASSERT_TRUE(engine->is_staged());
  kit::Arrivals reads;
  for (std::size_t reader = 0; reader < readers; ++reader)
    reads.splice(reads.end(), arrival(2 + reader, make_operation(PERDURE_OP_BALANCE, {}, {"c"})));

  engine->accept_beside_sync(std::move(reads));

  EXPECT_LT(engine->early_replies().size_bytes(), (1 << 20) + 100);
  std::size_t answered = end_batch().size() - 1;
  EXPECT_LT(answered, readers);
  while (!engine->inbox().is_empty()) answered += run_batch().size();
  EXPECT_EQ(answered, readers);
}

TEST_F(Turns, AListingOfEntriesGoesOnInSlicesBetweenOtherCalls) {
  for (int count = 0; count < 1200; ++count) send(1, transfer());
  await(send(1, make_operation(PERDURE_OP_TRANSFER, {1}, {"a", "c"})));
  const std::uint64_t listing = send(2, make_operation(PERDURE_OP_ENTRIES, {}, {"c", "1"}));
  const std::uint64_t call = send(3, transfer());

  EXPECT_THAT(run_batch(), ElementsAre(Key(call)));

  const auto found = nlohmann::json::parse(await(listing).strings(0));
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0]["id"], 1201);
  const auto page =
      nlohmann::json::parse(await(send(2, make_operation(PERDURE_OP_ENTRIES, {7}))).strings(0));
  EXPECT_EQ(page.size(), 1000);
  EXPECT_EQ(page.back()["id"], 1007);
}

TEST_F(Turns, SoDoesASearchOfOpenings) {
  for (int count = 0; count < 400; ++count) {
    send(1, make_operation(PERDURE_OP_OPEN_ACCOUNT, {0}, {fmt::format("empty-{}", count)}));
  }
  await(send(1, make_operation(PERDURE_OP_OPEN_ACCOUNT, {5}, {"z"})));
  const std::uint64_t listing = send(2, make_operation(PERDURE_OP_OPENINGS, {}, {"c"}));

  EXPECT_THAT(run_batch(), IsEmpty());

  const Outcome outcome = await(listing);
  EXPECT_EQ(nlohmann::json::parse(outcome.strings(0)).size(), 1);
  EXPECT_EQ(outcome.strings(1), "z");
}

/// Holds back the calls that name "slow", until it is told to let them go.
struct Parker final : kit::Service {
  Result<> start(kit::Context& context) override {
    wake = context.waker();
    return {};
  }
  Result<kit::Object> attach(kit::Context&, std::string_view) override { return kit::Object{7}; }
  Result<Outcome> perform(const kit::Call&) override { return kit::success(); }
  bool must_wait(const kit::Call& call) override {
    if (call.string(0) != "slow" || is_done) return false;
    // In place of its own thread, which a simulated loop would wait for.
    is_done = ++asked == 3;
    wake();
    return true;
  }

  std::function<void()> wake;
  int asked = 0;
  bool is_done = false;
};

using Parking = WorldTest;

TEST_F(Parking, AParkedCallHoldsBackOnlyItsHandleAndRunsOnceWoken) {
  const TestServer server(world, "custom-0", [](const Path& folder) {
    return kit::sqlite::open_program(folder, "custom",
                                     [](auto&) { return std::make_unique<Parker>(); });
  });
  Handle first = life.attach(server.name);
  Handle second = life.attach(server.name);
  life.answer_order.clear();

  const CallId parked = life.start(first, make_operation(0x1000, {}, {"slow"}));
  const CallId behind = life.start(first, make_operation(0x1000));
  const CallId other = life.start(second, make_operation(0x1000));
  life.wait(behind);

  EXPECT_THAT(life.answer_order, ElementsAre(other, parked, behind));
}

}  // namespace
}  // namespace perdure::testing
