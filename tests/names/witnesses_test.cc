#include "names/replica/witnesses.h"

#include <gmock/gmock.h>

#include <deque>

#include "names/protocol.h"
#include "sim/machine.h"

namespace perdure::names {
namespace {

using ::testing::HasSubstr;

constexpr std::uint64_t shards_per_node = 8;

/// Shard N is on node N and the next three, of which the first owns it.
struct Plan {
  std::uint64_t nodes = 4;
  bool has_owners = true;
  /// What each node has seen of every server.
  std::map<std::uint64_t, std::uint64_t> commits;
  /// The nodes that the replica is not told of.
  std::set<std::uint64_t> added;
  std::map<std::uint64_t, int> inquiries;
  /// The nodes with the disk of a larger site.
  std::set<std::uint64_t> foreign;
  std::uint64_t members = 4;
  bool are_proven = false;
};

io::Address address_of(std::uint64_t node) { return {fmt::format("node-{}", node), 1}; }

class FakeNode {
 public:
  FakeNode(sim::Machine& machine, std::uint64_t self, Plan& plan, bool is_upgraded)
      : self_(self), plan_(plan), port_(machine.network().listen(address_of(self)).value()) {
    if (!is_upgraded) return;
    serving_ = port_->serve(std::string(witness_service), [this](std::unique_ptr<io::Link> link) {
      io::Link& kept = *links_.emplace_back(std::move(link));
      kept.start({.on_message = [this, &kept](std::string_view bytes) { kept.send(answer(bytes)); },
                  .on_close = [](const Error&) {}});
    });
  }

 private:
  std::string answer(std::string_view bytes) {
    ++plan_.inquiries[self_];
    Inquiry inquiry;
    inquiry.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
    Testimony testimony;
    testimony.set_number(inquiry.number());
    const bool is_foreign = plan_.foreign.contains(self_);
    testimony.mutable_site()->set_id(is_foreign ? 2 : 1);
    for (int i = 0; i < inquiry.servers_size(); ++i) {
      Position& seen = *testimony.add_seen();
      seen.set_incarnation(1);
      seen.set_commit(plan_.commits[self_]);
    }
    for (std::uint64_t i = 0; i < 4 * shards_per_node; ++i) {
      const std::uint64_t home = (self_ + plan_.nodes - i % 4) % plan_.nodes;
      const std::uint64_t shard = home + i / 4 * plan_.nodes;
      if (i % 4 >= plan_.members) continue;
      Testimony::Replica& replica = *testimony.add_replicas();
      replica.set_is_owner(plan_.has_owners && home == self_);
      replica.set_is_read(replica.is_owner() ||
                          std::ranges::binary_search(inquiry.shards_to_read(), shard));
      store::ShardStatus& status = *replica.mutable_status();
      status.set_whole(true);
      status.mutable_config()->set_shard(shard);
      status.set_proven(plan_.are_proven);
      if (is_foreign) {
        status.mutable_config()->set_shard(shard + 2 * shards_per_node);
        status.mutable_config()->set_shard_count(6 * shards_per_node);
      }
      for (std::uint64_t place = 0; place < plan_.members; ++place) {
        status.mutable_config()->add_members(is_foreign ? self_ + place
                                                        : (home + place) % plan_.nodes);
      }
    }
    for (const std::uint64_t node : plan_.added) {
      (*testimony.mutable_addresses())[node] = address_of(node).text();
    }
    return testimony.SerializeAsString();
  }

  std::uint64_t self_;
  Plan& plan_;
  std::unique_ptr<io::Port> port_;
  std::vector<std::unique_ptr<io::Link>> links_;
  Hold serving_;
};

struct Asker {
  Asker(sim::Machine& machine, const Witnesses::Options& options)
      : witnesses(machine.loop(), machine.network(), options) {}

  Witnesses witnesses;
  std::vector<Hold> questions;
};

class Inquiries : public ::testing::Test {
 protected:
  void begin() {
    Witnesses::Options options{.shard_count = plan.nodes * shards_per_node};
    for (std::uint64_t node = 0; node < plan.nodes; ++node) {
      nodes.emplace_back(world, address_of(node).host);
      if (!plan.added.contains(node)) options.nodes[NodeId{node}] = address_of(node);
    }
    asker = &replica.start<Asker>(options);
  }
  void start(std::uint64_t node, bool is_upgraded = true) {
    nodes[node].start<FakeNode>(node, plan, is_upgraded);
  }
  void ask() {
    Entry server;
    server.set_name(fmt::format("server-{}", asker->questions.size()));
    asker->questions.push_back(asker->witnesses.ask(
        server,
        {.on_highest = [this](const Position& highest) { told.push_back(highest.commit()); },
         .on_waiting = [this](const std::string& why) { reason = why; }}));
  }
  bool await_all() {
    return world.clock.run_until([&] { return told.size() == asker->questions.size(); }, 10s);
  }

  Plan plan;
  sim::World world{1};
  std::deque<sim::Machine> nodes;
  sim::Machine replica{world, "names"};
  Asker* asker = nullptr;
  std::vector<std::uint64_t> told;
  std::string reason;
};

TEST_F(Inquiries, ANodeThatHasMovedIsAskedAtItsNewAddress) {
  begin();
  std::map<NodeId, io::Address> addresses;
  for (std::uint64_t node = 0; node < plan.nodes; ++node) {
    start(node);
    addresses[NodeId{node}] = {"elsewhere", 1};
  }
  asker->witnesses.set_nodes(addresses);
  ask();
  ASSERT_FALSE(await_all());

  for (auto& [node, address] : addresses) address = address_of(node.value());
  asker->witnesses.set_nodes(addresses);

  EXPECT_TRUE(await_all());
}

TEST_F(Inquiries, TheRestartOfALargeSiteAsksEachNodeAFewTimes) {
  plan = {.nodes = 300, .has_owners = false, .commits = {{217, 9}}};
  begin();

  for (std::uint64_t step = 0; step < 500; ++step) {
    if (step < plan.nodes) start(step * 7 % plan.nodes);
    plan.has_owners = step > 400;
    ask();
    world.clock.run_for(1ms);
  }

  ASSERT_TRUE(await_all());
  EXPECT_THAT(told, ::testing::Each(9));
  EXPECT_THAT(plan.inquiries, ::testing::Each(::testing::Pair(::testing::_, ::testing::Le(12))));
}

TEST_F(Inquiries, NodesThatWereAddedLaterAreLearntFromTheOthers) {
  plan = {.commits = {{3, 9}}, .added = {1, 2, 3}};
  begin();
  for (const int node : {0, 1, 2, 3}) start(node);

  ask();

  ASSERT_TRUE(await_all());
  EXPECT_EQ(told[0], 9);
}

TEST_F(Inquiries, TwoUnprovenReplicasNeverSufficeAsOneMayBeOld) {
  plan = {.has_owners = false, .commits = {{0, 9}, {1, 9}}};
  begin();
  for (const int node : {2, 3}) start(node);
  ask();
  ASSERT_FALSE(await_all());

  start(1);

  ASSERT_TRUE(await_all());
  EXPECT_EQ(told[0], 9);
}

TEST_F(Inquiries, NorDoesAnOnlyMemberThatIsUnproven) {
  plan = {.has_owners = false, .members = 1};
  begin();
  for (const int node : {0, 1, 2, 3}) start(node);
  ask();
  ASSERT_FALSE(await_all());

  plan.are_proven = true;

  EXPECT_TRUE(await_all());
}

TEST_F(Inquiries, AnotherSitesDiskCountsAsANodeThatIsAway) {
  plan = {.has_owners = false, .commits = {{0, 9}}, .foreign = {3}};
  begin();
  start(3);
  ask();
  world.clock.run_for(100ms);
  for (const int node : {1, 2}) start(node);
  ASSERT_FALSE(await_all());

  start(0);

  ASSERT_TRUE(await_all());
  EXPECT_EQ(told[0], 9);
}

TEST_F(Inquiries, ASiteThatIsHalfUpgradedIsNotStuckAndUsesWhatItCan) {
  plan.commits[0] = 9;
  begin();
  for (const int node : {0, 1, 2, 3}) start(node, node == 0);

  ask();

  ASSERT_TRUE(await_all());
  EXPECT_EQ(told[0], 9);
}

TEST_F(Inquiries, ANodeThatIsDownIsNotTakenForOneThatIsNotUpgraded) {
  begin();
  start(0, false);
  ask();
  ASSERT_TRUE(await_all());
  nodes[0].kill();
  world.clock.run_for(100ms);

  ask();

  EXPECT_FALSE(await_all());
  EXPECT_THAT(reason, HasSubstr("none of its nodes has answered"));
}

}  // namespace
}  // namespace perdure::names
