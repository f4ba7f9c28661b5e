#include "remote/replies.h"

#include <gtest/gtest.h>

#include "remote/client.h"
#include "remote/names.h"
#include "remote/peer.h"
#include "sim/machine.h"

namespace perdure::remote {
namespace {

/// A node that answers each request with `answer`, and a command that asks it.
struct Pair {
  explicit Pair(sim::Machine& machine)
      : port(machine.network().listen({machine.host(), 1}).value()),
        peer(machine.loop(), machine.network(), port->address()) {
    serving = port->serve(std::string(service), [this](std::unique_ptr<io::Link> accepted) {
      link = std::move(accepted);
      link->start({.on_message = [this](std::string_view message) { serve(message); },
                   .on_close = [](const Error&) {}});
    });
  }

  void serve(std::string_view message) {
    Request request;
    ASSERT_TRUE(request.ParseFromString(std::string(message)));
    answer.set_id(request.id());
    send_reply(*link, answer, takes_parts && request.takes_parts());
  }

  std::unique_ptr<io::Port> port;
  Peer peer;
  Hold serving;
  std::unique_ptr<io::Link> link;
  Reply answer;
  bool takes_parts = true;
};

class LongReply : public ::testing::Test {
 protected:
  LongReply() {
    for (int i = 0; i < 9000; ++i) {
      pair.answer.add_shards()->add_processes()->set_program(std::string(4000, 'p'));
    }
  }

  Result<Reply> ask() {
    Result<Reply> got = fail(EIO, "no answer");
    pair.peer.ask({}, [&](Result<Reply> reply) { got = std::move(reply); });
    world.clock.run_for(10s);
    return got;
  }

  sim::World world{1};
  sim::Machine machine{world, "a"};
  Pair& pair = machine.start<Pair>();
};

TEST_F(LongReply, ArrivesWholeAndSoDoesTheNext) {
  ASSERT_GT(pair.answer.ByteSizeLong(), io::message_bytes_max);
  EXPECT_EQ(ask().value().shards_size(), 9000);
  EXPECT_EQ(ask().value().shards_size(), 9000);
}

TEST_F(LongReply, IsAnErrorForACallerThatTakesNoParts) {
  pair.takes_parts = false;
  EXPECT_EQ(ask().value().error(), EMSGSIZE);
}

TEST(FirstRelease, IsNotAskedWhatItWouldOnlySeemToDo) {
  sim::World world{1};
  sim::Machine machine{world, "a"};
  Pair& pair = machine.start<Pair>();
  pair.answer.add_shards()->set_ballot(1);
  const auto error_of = [&](const Request& request) {
    Client client(machine.loop(), machine.network(), {{NodeId{0}, pair.port->address()}}, 1,
                  [](const Census&, Duration) -> Result<> { return fail(EIO); });
    int error = -1;
    client.ask(request, [&](const Result<Reply>& got) { error = got ? 0 : got.error().code; });
    world.clock.run_for(1s);
    return error;
  };
  Request plain;
  plain.mutable_spawn();
  std::vector<Request> newer(3);
  newer[0].mutable_upgrade();
  newer[1].mutable_spawn()->set_replace(true);
  newer[2].mutable_spawn()->mutable_spec()->mutable_stored_input()->set_size(1);

  EXPECT_EQ(error_of(plain), 0);
  for (const Request& request : newer) EXPECT_EQ(error_of(request), ENOTSUP);
  pair.answer.add_members(0);
  for (const Request& request : newer) EXPECT_EQ(error_of(request), 0);
}

}  // namespace
}  // namespace perdure::remote
