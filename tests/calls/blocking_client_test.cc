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

/// A node that is slow to save a position: `meanwhile` happens first.
struct BlockingWithNode : Blocking {
  BlockingWithNode() { tool.save_positions_on(*network, {{node->address()}}); }

  void on_request(std::string_view bytes) {
    calls::SaveRequest request;
    request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
    if (is_cut_off) return;
    if (request.seen().incarnation() > 0) {
      if (has_hung_disk) return;
      saved = request.seen().commit();
      if (meanwhile) std::exchange(meanwhile, nullptr)();
    }
    calls::SaveReply reply;
    reply.set_number(request.number());
    reply.set_is_saved(true);
    link->send(reply.SerializeAsString());
  }

  std::unique_ptr<io::Port> node = network->listen({"127.0.0.1", 0}).value();
  std::unique_ptr<io::Link> link;
  Hold serving = node->serve(std::string(calls::save_service), [this](auto accepted) {
    link = std::move(accepted);
    link->start({.on_message = std::bind_front(&BlockingWithNode::on_request, this),
                 .on_close = [](const Error&) {}});
  });
  std::function<void()> meanwhile;
  bool is_cut_off = false;
  bool has_hung_disk = false;
  std::uint64_t saved = 0;
  calls::BlockingClient tool{loop, *client, "tool"};
};

TEST_F(BlockingWithNode, AWriteSucceedsOnceItsPositionIsSavedThoughTheServerRestarts) {
  const HandleId jobs = open_jobs(tool);
  meanwhile = [&] { start_server(); };
  const std::uint64_t before = saved;

  EXPECT_TRUE(tool.call(jobs, make_operation(PERDURE_OP_ENQUEUE, {}, {"one"})));
  EXPECT_GT(saved, before);
}

TEST_F(BlockingWithNode, AWriteFailsIfACopyWasAdmittedBeforeItsPositionWasSaved) {
  const HandleId jobs = open_jobs(tool);
  const ScratchFolder copy;
  std::filesystem::copy(folder.path(), copy.path());
  meanwhile = [&] {
    server.reset();
    std::filesystem::remove_all(folder.path());
    std::filesystem::copy(copy.path(), folder.path());
    start_server();
  };
  on_fatal = [&] { tool.set_patience(0s); };

  const auto outcome = tool.call(jobs, make_operation(PERDURE_OP_ENQUEUE, {}, {"one"}));

  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("the change is not confirmed"));
}

TEST_F(BlockingWithNode, AReadFailsIfMostNodesAreOutOfReachButNotIfTheyAreSlow) {
  const HandleId jobs = open_jobs(tool);
  tool.set_patience(1s);

  is_cut_off = true;
  const auto outcome = tool.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH));
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("most nodes or racks are out of reach"));

  is_cut_off = false;
  has_hung_disk = true;
  tool.set_patience(10s);
  EXPECT_TRUE(tool.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH)));
}

TEST_F(BlockingWithNode, AReadFailsIfOnlyOneLargeRackIsInReach) {
  const HandleId jobs = open_jobs(tool);
  const io::Address stopped = network->listen({"127.0.0.1", 0}).value()->address();
  std::vector<calls::PositionSaver::Node> nodes(3, {stopped, "large"});
  std::vector<std::unique_ptr<io::Link>> ignored;
  const auto silent = network->listen({"127.0.0.1", 0}).value();
  const Hold ignoring = silent->serve(std::string(calls::save_service), [&](auto accepted) {
    ignored.push_back(std::move(accepted));
  });
  for (const char* rack : {"a", "b", "c"}) nodes.push_back({silent->address(), rack});
  tool.save_positions_on(*network, nodes);
  tool.set_patience(1s);

  const auto outcome = tool.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH));

  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("out of reach"));
}

TEST_F(BlockingWithNode, AReadTakesARefusalForAStoppedNodeOnlyOnItsOwnHost) {
  const HandleId jobs = open_jobs(tool);
  const io::Address stopped = network->listen({"127.0.0.1", 0}).value()->address();
  bool is_here = false;
  tool.save_positions_on(*network, {{stopped, "rack", [&] { return is_here; }}});
  tool.set_patience(1s);

  const auto outcome = tool.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH));
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("out of reach"));

  is_here = true;
  tool.set_patience(10s);
  EXPECT_TRUE(tool.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH)));
}

TEST_F(BlockingWithNode, AReadIsRepeatedIfAnotherIncarnationVouchesForIt) {
  const HandleId jobs = open_jobs(tool);
  calls::BlockingClient writer(loop, *client, "writer");
  ASSERT_TRUE(writer.call(open_jobs(writer), make_operation(PERDURE_OP_ENQUEUE, {}, {"one"})));
  meanwhile = [&] { start_server(); };

  EXPECT_THAT(tool.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH)).value(), HasNumbers(1, 0));

  // Only what a call has shown is saved, and the restart has taken a position.
  EXPECT_EQ(saved, client->last_seen("queue-0").commit());
}

TEST_F(BlockingWithNode, WhatItHasOnlyOpenedOnTheOriginalCondemnsNoCopy) {
  const ScratchFolder copy;
  std::filesystem::copy(folder.path(), copy.path());
  const HandleId jobs = open_jobs(tool);
  server.reset();
  std::filesystem::remove_all(folder.path());
  std::filesystem::copy(copy.path(), folder.path());
  start_server();
  bool is_condemned = false;
  on_fatal = [&] { is_condemned = true; };
  tool.set_patience(500ms);

  EXPECT_FALSE(tool.call(jobs, make_operation(PERDURE_OP_ENQUEUE, {}, {"one"})));

  EXPECT_FALSE(is_condemned);
}

TEST_F(BlockingWithNode, WhatAReadOrARefusalShowsIsSavedThoughItsWriterSavedNothing) {
  const HandleId jobs = open_jobs(tool);
  calls::BlockingClient writer(loop, *client, "writer");
  const HandleId feed = open_jobs(writer);

  ASSERT_TRUE(writer.call(feed, make_operation(PERDURE_OP_ENQUEUE, {}, {"one"})));
  EXPECT_THAT(tool.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH)).value(), HasNumbers(1, 0));
  EXPECT_EQ(saved, client->last_seen("queue-0").commit());

  ASSERT_TRUE(writer.call(feed, make_operation(PERDURE_OP_DEQUEUE)));
  EXPECT_EQ(tool.call(jobs, make_operation(PERDURE_OP_DEQUEUE)).error().code, EAGAIN);
  EXPECT_EQ(saved, client->last_seen("queue-0").commit());

  saved = 0;
  ASSERT_TRUE(tool.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH)));
  EXPECT_EQ(saved, 0);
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
