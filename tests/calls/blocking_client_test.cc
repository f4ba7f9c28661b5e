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
                        {.name = "queue-0", .register_server = names.registrar()})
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

TEST_F(Blocking, TimerCancelsAWait) {
  calls::BlockingClient tool(loop, *client, "tool");
  const HandleId jobs = open_jobs(tool);
  const Hold timer = loop.after(10ms, [&] { tool.cancel(); });

  EXPECT_EQ(tool.call(jobs, make_operation(PERDURE_OP_DEQUEUE_WAIT)).error().code, ECANCELED);
  EXPECT_TRUE(tool.close(jobs));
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
