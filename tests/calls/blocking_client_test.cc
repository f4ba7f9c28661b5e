#include "calls/blocking_client.h"

#include "net/network.h"
#include "servers/queue/queue.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

/// On real sockets and threads, unlike the other tests here.
struct Blocking : ::testing::Test {
  Blocking() { start_server(); }

  void start_server() {
    server.reset();
    port = network->listen({"127.0.0.1", 0}).value();
    server = kit::serve(loop, *port, servers::open_queue(folder.path()).value(),
                        {.name = "queue-0",
                         .register_server = names.registrar(),
                         .on_fatal =
                             [this](const Error&) {
                               if (on_fatal) on_fatal();
                             }})
                 .value();
  }

  HandleId open_jobs(calls::BlockingClient& tool) {
    const HandleId root = tool.attach("queue-0", "queue").value();
    return tool.open(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"})).value();
  }

  ScratchFolder folder;
  net::Loop loop;
  std::unique_ptr<io::Network> network =
      net::make_network(loop, {net::Key(random_bytes(net::Key::secret_bytes))});
  FakeNames names;
  std::function<void()> on_fatal;
  std::unique_ptr<io::Port> port;
  std::unique_ptr<kit::Server> server;
  std::unique_ptr<calls::Client> client = calls::make_client(loop, *network, names.subscribe());
};

TEST_F(Blocking, CarriesOnAcrossARestartAndLeavesOnlyItsData) {
  {
    calls::BlockingClient tool(loop, *client, "tool");
    const HandleId jobs = open_jobs(tool);
    ASSERT_TRUE(tool.call(jobs, make_operation(PERDURE_OP_ENQUEUE, {}, {"one"})));
    start_server();
    EXPECT_THAT(tool.call(jobs, make_operation(PERDURE_OP_TAKE)).value(), HasString("one"));
    EXPECT_EQ(tool.call(jobs, make_operation(PERDURE_OP_TAKE)).error().code, EAGAIN);
  }

  EXPECT_EQ(count_rows(folder.path(), "waiting"), 1);
  EXPECT_EQ(count_rows(folder.path(), "kit_completions"), 0);
  EXPECT_EQ(count_rows(folder.path(), "kit_fences"), 0);
}

TEST_F(Blocking, MoreCallsThanItsCreditRunOnceEachAndInOrder) {
  calls::BlockingClient tool(loop, *client, "tool");
  const HandleId jobs = open_jobs(tool);
  std::vector<calls::BlockingClient::Call> calls;
  calls.reserve(1000);
  for (int number = 0; number < 1000; ++number) {
    calls.push_back({jobs, make_operation(PERDURE_OP_ENQUEUE, {}, {std::to_string(number)})});
  }
  calls.resize(2001, {jobs, make_operation(PERDURE_OP_DEQUEUE)});
  start_server();

  const std::vector<Outcome> outcomes = tool.outcomes_of(calls).value();

  for (int number = 0; number < 1000; ++number) {
    ASSERT_THAT(outcomes.at(1000 + number), HasString(std::to_string(number)));
  }
  EXPECT_THAT(outcomes.back(), FailsWith(EAGAIN));
}

TEST_F(Blocking, TimerCancelsAWait) {
  calls::BlockingClient tool(loop, *client, "tool");
  const HandleId jobs = open_jobs(tool);
  const Hold timer = loop.after(10ms, [&] { tool.cancel(); });

  EXPECT_EQ(tool.call(jobs, make_operation(PERDURE_OP_DEQUEUE_WAIT)).error().code, ECANCELED);
  EXPECT_TRUE(tool.call(jobs, make_operation(PERDURE_OP_CLOSE)));
}

TEST_F(Blocking, UnknownNameAndWrongKindAreExplained) {
  calls::BlockingClient tool(loop, *client, "tool");

  EXPECT_THAT(tool.attach("queue-0", "ledger").error().message, HasSubstr("not a ledger"));
  EXPECT_THAT(tool.attach("queue-9", "queue").error().message, HasSubstr("no server is named"));
}

TEST_F(Blocking, WriteToAServerThatStaysDownSaysThatItsEffectIsUnknown) {
  calls::BlockingClient tool(loop, *client, "tool");
  const HandleId jobs = open_jobs(tool);
  server.reset();
  port.reset();
  tool.set_patience(0s);

  const Error error = tool.call(jobs, make_operation(PERDURE_OP_ENQUEUE)).error();

  EXPECT_EQ(error.code, ETIMEDOUT);
  EXPECT_THAT(error.message, HasSubstr("may or may not"));
}

}  // namespace
}  // namespace perdure::testing
