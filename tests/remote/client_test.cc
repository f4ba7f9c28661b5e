#include "remote/client.h"

#include <gmock/gmock.h>

#include "node/responder.h"
#include "remote/names.h"
#include "sim/machine.h"

namespace perdure::remote {
namespace {

using ::testing::ElementsAre;

const io::Address address{"node", 1};

/// It owns the only shard, but loses it under the first spawn. Its log grows between surveys.
struct Owner {
  Owner(sim::Machine& machine, bool starts_first)
      : starts_first(starts_first),
        port(machine.network().listen(address).value()),
        serving(port->serve(std::string(service), [this](std::unique_ptr<io::Link> accepted) {
          link = std::move(accepted);
          link->start({.on_message = std::bind_front(&Owner::answer, this),
                       .on_close = [](const Error&) {}});
        })) {}

  void answer(std::string_view bytes) {
    Request request;
    ASSERT_TRUE(request.ParseFromString(std::string(bytes)));
    node::Responder responder({.send = [&](Reply reply) {
      reply.set_id(request.id());
      link->send(reply.SerializeAsString());
    }});
    Reply reply;
    if (request.has_survey()) {
      reply.add_members(0);
      reply.add_shards()->set_next_record(next_record += 100);
    } else {
      asked_at.push_back(request.spawn().asked_at());
      if (starts_first) responder.note_start();
      if (asked_at.size() == 1) return;
    }
    responder.reply(std::move(reply));
  }

  bool starts_first;
  std::uint64_t next_record = 0;
  std::vector<std::uint64_t> asked_at;
  std::unique_ptr<io::Port> port;
  std::unique_ptr<io::Link> link;
  Hold serving;
};

struct Command {
  explicit Command(sim::Machine& machine,
                   const std::map<NodeId, io::Address>& nodes = {{NodeId{0}, address}})
      : client(machine.loop(), machine.network(), nodes, 1,
               [](const auto&...) { return Result<>(); }) {
    Request request;
    request.set_name("job");
    request.mutable_spawn()->set_process("id");
    client.ask(std::move(request), [](const auto&) {});
  }

  Client client;
};

/// An owner refuses a spawn whose `asked_at` is older than a process that it may have forgotten.
std::vector<std::uint64_t> asked_at_of_copies(bool starts_first) {
  sim::World world(1);
  sim::Machine node(world, address.host);
  sim::Machine command(world, "command");
  const Owner& owner = node.start<Owner>(starts_first);
  command.start<Command>();
  world.clock.run_for(1s);
  return owner.asked_at;
}

/// It has a replica of the only shard, in an era after that of an Owner.
struct LaterReplica {
  explicit LaterReplica(sim::Machine& machine)
      : port(machine.network().listen({"later", 1}).value()),
        serving(port->serve(std::string(service), [this](std::unique_ptr<io::Link> accepted) {
          link = std::move(accepted);
          link->start({.on_message = std::bind_front(&LaterReplica::answer, this),
                       .on_close = [](const Error&) {}});
        })) {}

  void answer(std::string_view bytes) const {
    Request request;
    ASSERT_TRUE(request.ParseFromString(std::string(bytes)));
    Reply reply;
    reply.set_id(request.id());
    (*reply.mutable_eras())[0] = 1;
    link->send(reply.SerializeAsString());
  }

  std::unique_ptr<io::Port> port;
  std::unique_ptr<io::Link> link;
  Hold serving;
};

TEST(OwnerThatWasGivenUp, GetsNoRequestWhileAnyNodeKnowsOfALaterEra) {
  sim::World world(1);
  sim::Machine node(world, address.host);
  sim::Machine later(world, "later");
  sim::Machine command(world, "command");
  const Owner& owner = node.start<Owner>(false);
  later.start<LaterReplica>();

  command.start<Command>(
      std::map<NodeId, io::Address>{{NodeId{0}, address}, {NodeId{1}, {"later", 1}}});
  world.clock.run_for(1s);

  EXPECT_GT(owner.next_record, 0);
  EXPECT_THAT(owner.asked_at, ElementsAre());
}

TEST(WaitingRequest, ReachesANodeThatIsAddedOrMovedMeanwhile) {
  for (const NodeId node : {NodeId{0}, NodeId{1}}) {
    sim::World world(1);
    sim::Machine owners(world, address.host);
    sim::Machine commands(world, "command");
    const Owner& owner = owners.start<Owner>(false);
    Command& command =
        commands.start<Command>(std::map<NodeId, io::Address>{{NodeId{0}, {address.host, 9}}});
    world.clock.run_for(5s);
    ASSERT_THAT(owner.asked_at, ElementsAre());

    command.client.add_nodes({{node, address}});
    world.clock.run_for(5s);

    EXPECT_EQ(owner.asked_at.size(), 2);
  }
}

TEST(SpawnAtAHandOver, IsAskedAfreshIfItHadStartedNothing) {
  EXPECT_THAT(asked_at_of_copies(false), ElementsAre(100, 200));
}

TEST(SpawnAtAHandOver, StaysInDoubtIfItHadMadeItsProcess) {
  EXPECT_THAT(asked_at_of_copies(true), ElementsAre(100, 100));
}

}  // namespace
}  // namespace perdure::remote
