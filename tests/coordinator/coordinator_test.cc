#include "coordinator/coordinator.h"

#include <gmock/gmock.h>

#include <deque>

#include "sim/machine.h"
#include "tests/control/memory_store.h"

namespace perdure::coordinator {
namespace {

constexpr int node_count = 4;
constexpr std::size_t shard_count = 8;

/// A node with an empty disk, whose store does no more than note what it is told to create.
struct NodeProgram {
  NodeProgram(sim::Machine& machine, int id)
      : number(id),
        port(machine.network().listen({machine.host(), 1}).value()),
        serving(port->serve("store.admin/2", [this](std::unique_ptr<io::Link> link) {
          link->start({.on_message = std::bind_front(&NodeProgram::answer, this, link.get()),
                       .on_close = [](const Error&) {}});
          links.push_back(std::move(link));
        })) {}

  void answer(io::Link* link, std::string_view bytes) {
    store::AdminRequest request;
    ASSERT_TRUE(request.ParseFromString(std::string(bytes)));
    for (const store::ShardConfig& config : request.create()) created.insert(config.shard());
    store::AdminReply reply;
    reply.set_node(number);
    for (const std::uint64_t shard : created) {
      store::ShardStatus& status = *reply.add_shards();
      status.mutable_config()->set_shard(shard);
      status.mutable_config()->set_shard_count(shard_count);
      status.set_ballot(owns ? 1 : 0);
    }
    link->send(reply.SerializeAsString());
  }

  int number;
  bool owns = false;
  std::set<std::uint64_t> created;
  std::unique_ptr<io::Port> port;
  std::vector<std::unique_ptr<io::Link>> links;
  Hold serving;
};

struct CoordinatorProgram {
  CoordinatorProgram(sim::Machine& machine, testing::ControlData& data)
      : control(machine.loop(), data),
        coordinator(machine.loop(), machine.network(), control, options()) {}

  static Coordinator::Options options() {
    Coordinator::Options options{.shard_count = shard_count};
    for (int i = 0; i < node_count; ++i) {
      const std::string host = fmt::format("node-{}", i);
      options.roll.places.push_back({NodeId(i), host, host});
      options.roll.addresses[NodeId(i)] = {host, 1};
    }
    return options;
  }

  testing::MemoryStore control;
  Coordinator coordinator;
};

class Creation : public ::testing::Test {
 protected:
  Creation() {
    for (int i = 0; i < node_count; ++i) {
      machines.emplace_back(world, fmt::format("node-{}", i));
      wipe(i);
    }
    first.start<CoordinatorProgram>(control);
  }

  void wipe(int node) {
    machines[node].kill();
    nodes[node] = &machines[node].start<NodeProgram>(node);
  }

  [[nodiscard]] std::optional<int> uncreated() {
    ShardPlan plan;
    if (!control.items.contains("shards")) return std::nullopt;
    EXPECT_TRUE(plan.ParseFromString(control.items["shards"].value));
    return plan.uncreated_size();
  }

  bool all_get_recorded() {
    return world.clock.run_until([&] { return uncreated() == 0; }, 1min);
  }

  sim::World world{1};
  testing::ControlData control;
  std::deque<sim::Machine> machines;
  std::array<NodeProgram*, node_count> nodes{};
  sim::Machine first{world, "coordinator-0"};
  sim::Machine second{world, "coordinator-1"};
};

TEST_F(Creation, EveryMemberIsToldBeforeAShardIsRecorded) {
  ASSERT_TRUE(all_get_recorded());

  for (const NodeProgram* node : nodes) EXPECT_EQ(node->created.size(), shard_count + 1);
}

TEST_F(Creation, ANodeThatLosesItsDiskIsNeverToldToStartEmptyAgain) {
  ASSERT_TRUE(all_get_recorded());

  wipe(0);
  first.kill();
  second.start<CoordinatorProgram>(control);
  world.clock.run_for(1min);

  EXPECT_TRUE(nodes[0]->created.empty());
}

TEST_F(Creation, AStalledCoordinatorCannotReachANodeThatHasSinceLostItsDisk) {
  // It stalls holding a plan in which nothing is created, with every node's answer in hand.
  control.latency = 100ms;
  ASSERT_TRUE(world.clock.run_until([&] { return !nodes[0]->links.empty(); }, 1min));
  world.clock.run_for(50ms);
  first.loop().pause(2min);
  ASSERT_TRUE(nodes[0]->created.empty());
  second.start<CoordinatorProgram>(control);
  ASSERT_TRUE(all_get_recorded());

  wipe(0);
  world.clock.run_for(3min);

  EXPECT_EQ(nodes[1]->created.size(), shard_count + 1);
  EXPECT_TRUE(nodes[0]->created.empty());
}

TEST_F(Creation, AShardInUseIsNotCreatedAgainEvenIfThatWasNeverRecorded) {
  ASSERT_TRUE(world.clock.run_until([&] { return !nodes[0]->created.empty(); }, 1min));
  first.kill();
  ASSERT_EQ(uncreated(), shard_count + 1);
  nodes[0]->owns = true;
  wipe(1);

  second.start<CoordinatorProgram>(control);

  EXPECT_TRUE(all_get_recorded());
  EXPECT_TRUE(nodes[1]->created.empty());
}

TEST_F(Creation, NothingIsCreatedWhileANodeIsMissing) {
  machines[3].kill();

  world.clock.run_for(10min);
  EXPECT_TRUE(nodes[0]->created.empty());

  wipe(3);
  EXPECT_TRUE(all_get_recorded());
}

TEST_F(Creation, AWipedControlStoreAuthorisesNoShardAgain) {
  ASSERT_TRUE(all_get_recorded());
  nodes[3]->owns = true;
  first.kill();
  control = {};
  for (const int node : {0, 1, 2}) wipe(node);
  // The one node that knows better is out of reach at first.
  world.fabric.isolate("node-3");
  second.start<CoordinatorProgram>(control);

  world.clock.run_for(10min);
  EXPECT_EQ(uncreated(), std::nullopt);
  world.fabric.heal();

  EXPECT_TRUE(all_get_recorded());
  for (const int node : {0, 1, 2}) EXPECT_TRUE(nodes[node]->created.empty());
}

TEST_F(Creation, ASnapshotFromBeforeTheCreationAuthorisesNoShardAgain) {
  ASSERT_TRUE(world.clock.run_until([&] { return uncreated().has_value(); }, 1min));
  const auto snapshot = control.items;
  ASSERT_TRUE(all_get_recorded());
  nodes[3]->owns = true;
  for (const int node : {0, 1, 2}) wipe(node);
  world.fabric.isolate("node-3");

  control.items = snapshot;
  world.clock.run_for(10min);
  ASSERT_EQ(uncreated(), shard_count + 1);
  world.fabric.heal();

  EXPECT_TRUE(all_get_recorded());
  for (const int node : {0, 1, 2}) EXPECT_TRUE(nodes[node]->created.empty());
}

}  // namespace
}  // namespace perdure::coordinator
