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
    send_reply(*link, answer);
  }

  std::unique_ptr<io::Port> port;
  Peer peer;
  Hold serving;
  std::unique_ptr<io::Link> link;
  Reply answer;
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

/// A command on another machine, whose link carries 100 KiB a second.
class SlowCommand : public ::testing::Test {
 protected:
  SlowCommand() { world.fabric.limit("home", 100 << 10, 100 << 10); }

  void upload(std::size_t bytes) {
    Request request;
    request.mutable_upload()->set_bytes(std::string(bytes, 'u'));
    command.peer.ask(request, [this](Result<Reply> reply) { got = std::move(reply); });
  }

  struct Command {
    explicit Command(sim::Machine& machine) : peer(machine.loop(), machine.network(), {"a", 1}) {}
    Peer peer;
  };

  sim::World world{1};
  sim::Machine machine{world, "a"};
  sim::Machine home{world, "home"};
  Pair& node = machine.start<Pair>();
  Command& command = home.start<Command>();
  std::optional<Result<Reply>> got;
};

TEST_F(SlowCommand, ARequestAndItsReplyTakeTheirSizeOverTheRate) {
  node.answer.set_message(std::string(2000 << 10, 'm'));

  upload(4000 << 10);
  world.clock.run_for(61s);

  EXPECT_TRUE(got.value().has_value());
}

TEST_F(SlowCommand, ANodeThatFreezesInMidRequestIsGivenUpAsSoonAsEver) {
  upload(4000 << 10);
  world.clock.run_for(10s);
  ASSERT_FALSE(got);

  machine.loop().pause(1min);
  world.clock.run_for(4010ms);

  EXPECT_EQ(got.value().error().code, ETIMEDOUT);
}

TEST_F(SlowCommand, ASurveyWaitsForAnAnswerThatIsOnItsWay) {
  Reply::OwnedShard& shard = *node.answer.add_shards();
  shard.add_processes()->set_program(std::string(2000 << 10, 'p'));
  Client client(home.loop(), home.network(), {{NodeId{0}, node.port->address()}}, 1, {});

  Census census;
  client.survey({}, [&](Census taken) { census = std::move(taken); });
  world.clock.run_for(21s);

  EXPECT_EQ(census.processes.size(), 1);
}

TEST(OtherRelease, ACommandLearnsThatWaitingWillNotHelp) {
  sim::World world{1};
  sim::Machine machine{world, "a"};
  Pair& pair = machine.start<Pair>();
  pair.serving = {};
  Client client(machine.loop(), machine.network(), {{NodeId{0}, pair.port->address()}}, 1, {});

  Census census;
  client.survey({}, [&](Census taken) { census = std::move(taken); });
  world.clock.run_for(1s);

  EXPECT_TRUE(census.has_other_release);
  EXPECT_TRUE(census.trouble.contains(service)) << census.trouble;
}

}  // namespace
}  // namespace perdure::remote
