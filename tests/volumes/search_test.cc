// How many of a large site's nodes a server dials to find its shard.

#include <gtest/gtest.h>

#include <deque>

#include "sim/machine.h"
#include "volumes/shard_link.h"

namespace perdure::volumes {
namespace {

/// It gives every caller the same standing.
struct NodeProgram {
  NodeProgram(sim::Machine& machine, const Standing& standing, int& dials)
      : port(machine.network().listen({machine.host(), 1}).value()),
        serving(port->serve(std::string(service_name), [this, &dials](auto link) {
          ++dials;
          link->start({.on_message = [this, &to = *link](
                                         std::string_view) { to.send(reply.SerializeAsString()); },
                       .on_close = [](const Error&) {}});
          links.push_back(std::move(link));
        })) {
    *reply.mutable_standing() = standing;
  }

  Reply reply;
  std::unique_ptr<io::Port> port;
  std::vector<std::unique_ptr<io::Link>> links;
  Hold serving;
};

struct ServerProgram {
  ServerProgram(sim::Machine& machine, const Layout& layout)
      : link(machine.loop(), machine.network(), std::make_shared<Layout>(layout), VolumeId{},
             {.on_owner = [this] { has_owner = true; }}) {}

  bool has_owner = false;
  ShardLink link;
};

class Search : public ::testing::Test {
 protected:
  static constexpr std::uint64_t owner = 70;

  void start_nodes(bool are_founded) {
    for (std::uint64_t node = 0; node < 300; ++node) {
      sim::Machine& machine = nodes.emplace_back(world, fmt::format("node-{}", node));
      layout.homes.emplace_back(NodeId{node}, io::Address{machine.host(), 1});
      Standing standing;
      if (are_founded) standing.set_shard(layout.first_shard);
      if (are_founded && node == owner) {
        standing.set_ballot(1);
        (*standing.mutable_members())[owner] = layout.homes.back().second.text();
      }
      machine.start<NodeProgram>(standing, dials);
    }
  }

  bool finds_owner() {
    const ServerProgram& program = server.start<ServerProgram>(layout);
    world.clock.run_for(3s);
    return program.has_owner;
  }

  sim::World world{1};
  Layout layout = Layout::after(800);
  int dials = 0;
  std::deque<sim::Machine> nodes;
  sim::Machine server{world, "server"};
};

TEST_F(Search, AShardThatHasMovedFarIsFound) {
  start_nodes(true);

  EXPECT_TRUE(finds_owner());
}

TEST_F(Search, AtTheNextStartThatTakesNoRound) {
  start_nodes(true);
  layout.last_members.insert(layout.homes[owner]);

  EXPECT_TRUE(finds_owner());
  EXPECT_LE(dials, 5);
}

TEST_F(Search, NodesThatAreAllAtNewAddressesAreFound) {
  start_nodes(true);
  layout.new_homes = [homes = layout.homes] { return homes; };
  layout.homes = {{NodeId{owner}, {"gone", 1}}};
  layout.last_members.insert(layout.homes[0]);
  world.fabric.isolate("gone");

  const ServerProgram& program = server.start<ServerProgram>(layout);

  EXPECT_TRUE(world.clock.run_until([&] { return program.has_owner; }, 6s));
}

TEST_F(Search, AndSoTheyAreIfTheServerLearntThoseBeforeTheNodesMoved) {
  start_nodes(true);
  layout.new_homes = [homes = layout.homes] { return homes; };
  layout.last_members[NodeId{owner}] = {"gone", 1};
  world.fabric.isolate("gone");

  const ServerProgram& program = server.start<ServerProgram>(layout);

  EXPECT_TRUE(world.clock.run_until([&] { return program.has_owner; }, 6s));
}

TEST_F(Search, ASiteThatIsBeingFoundedIsNotDialledAllOver) {
  start_nodes(false);

  EXPECT_FALSE(finds_owner());
  EXPECT_LT(dials, 75);
}

}  // namespace
}  // namespace perdure::volumes
