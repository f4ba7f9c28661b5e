#include "names/replica/witnesses.h"

#include <gmock/gmock.h>

#include <deque>

#include "names/protocol.h"
#include "names/read_lease.h"
#include "names/registrar.h"
#include "names/replica/replica.h"
#include "sim/machine.h"
#include "tests/control/memory_store.h"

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

const io::Address replica_address{"names", 1};
constexpr VolumeId volume{1, 1};

/// It has admitted the first incarnation of "ledger-0".
struct WholeReplica {
  WholeReplica(sim::Machine& machine, const Witnesses::Options& witnesses)
      : port(machine.network().listen(replica_address).value()),
        control(machine.loop(), data),
        replica(machine.loop(), machine.network(), *port, control,
                {.cached = cached(), .witnesses = witnesses}) {}

  static Cached cached() {
    Entry entry;
    entry.set_name("ledger-0");
    entry.set_volume(volume.bytes());
    entry.set_binding(1);
    entry.mutable_position()->set_incarnation(1);
    return {.entries = {entry}, .save = [](const auto&) { return Result<>(); }};
  }

  testing::ControlData data;
  std::unique_ptr<io::Port> port;
  testing::MemoryStore control;
  Replica replica;
};

/// The second incarnation, from a copy that was made at commit 9.
struct Copy {
  explicit Copy(sim::Machine& machine)
      : registrar(
            register_server(machine.loop(), machine.network(), {replica_address},
                            {"ledger-0", "ledger", volume, 2, 2, {machine.host(), 7}},
                            {.commit = [] { return 9; },
                             .on_lineage = [](const Position& at) { return at.commit() <= 9; },
                             .on_accepted = [this] { is_accepted = true; },
                             .on_refused = [this](const Error&) { is_refused = true; }})) {}

  bool is_accepted = false;
  bool is_refused = false;
  std::unique_ptr<Registrar> registrar;
};

class Inquiries : public ::testing::Test {
 protected:
  void begin() { asker = &replica.start<Asker>(add_nodes()); }
  Witnesses::Options add_nodes() {
    Witnesses::Options options{.shard_count = plan.nodes * shards_per_node};
    for (std::uint64_t node = 0; node < plan.nodes; ++node) {
      nodes.emplace_back(world, address_of(node).host);
      if (!plan.added.contains(node)) options.nodes[NodeId{node}] = address_of(node);
    }
    return options;
  }
  void start(std::uint64_t node, bool is_upgraded = true) {
    nodes[node].start<FakeNode>(node, plan, is_upgraded);
  }
  void ask(bool has_passed = false) {
    Entry server;
    server.set_name(fmt::format("server-{}", asker->questions.size()));
    asker->questions.push_back(
        asker->witnesses.ask(server,
                             {.on_highest = [this](const Position& highest,
                                                   auto...) { told.push_back(highest.commit()); },
                              .on_waiting = [this](const std::string& why) { reason = why; }},
                             has_passed));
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

// As when site.toml lists only a node that has since been retired and emptied.
TEST_F(Inquiries, NorDoNodesThatHoldNoShardAtAll) {
  plan.members = 0;
  begin();
  for (const int node : {0, 1, 2, 3}) start(node);
  ask();
  ASSERT_FALSE(await_all());
  EXPECT_THAT(reason, HasSubstr("site.toml"));

  plan.members = 4;

  EXPECT_TRUE(await_all());
}

// By then the nodes have gone back to the original.
TEST_F(Inquiries, NorDoAnswersFromBeforeAStallOfTheReplica) {
  begin();
  for (const int node : {0, 1, 2, 3}) start(node);
  ask();
  ASSERT_TRUE(world.clock.run_until([&] { return plan.inquiries.size() == 4; }, 1s));

  replica.loop().pause(4s);
  plan.commits[0] = 10;

  ASSERT_TRUE(await_all());
  EXPECT_EQ(told[0], 10);
}

TEST_F(Inquiries, ButNodesThatAreAlwaysSlowSuffice) {
  begin();
  for (const int node : {0, 1, 2, 3}) {
    start(node);
    world.fabric.delay(replica.host(), nodes[node].host(), 700ms);
  }
  ask();

  EXPECT_TRUE(await_all());
}

TEST_F(Inquiries, ACopyThatStallsBeforeItVouchesMustHaveWhatTheOriginalDidMeanwhile) {
  replica.start<WholeReplica>(add_nodes());
  for (const int node : {0, 1, 2, 3}) start(node);
  for (const bool has_original_gone_on : {true, false}) {
    plan.commits[0] = 9;
    plan.inquiries.clear();
    sim::Machine machine(world, has_original_gone_on ? "old-copy" : "good-copy");
    const Copy& copy = machine.start<Copy>();
    ASSERT_TRUE(world.clock.run_until([&] { return !plan.inquiries.empty(); }, 1s));

    machine.loop().pause(4s);
    world.clock.run_for(3500ms);
    if (has_original_gone_on) plan.commits[0] = 10;
    world.clock.run_for(1s);

    ASSERT_EQ(copy.is_refused, has_original_gone_on);
    EXPECT_NE(copy.is_accepted, has_original_gone_on);
    machine.kill();
  }
}

TEST_F(Inquiries, AnOwnerThatHasNotAnsweredIsGivenTimeToStopReading) {
  begin();
  for (const int node : {1, 2, 3}) start(node);
  ask(true);
  EXPECT_FALSE(world.clock.run_until([&] { return !told.empty(); }, read_lease));
  ASSERT_TRUE(await_all());

  start(0);
  ask(true);

  EXPECT_TRUE(world.clock.run_until([&] { return told.size() == 2; }, read_lease / 2));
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

TEST_F(Inquiries, ANodeOfAnotherReleaseCountsAsAway) {
  plan.commits[0] = 9;
  begin();
  for (const int node : {0, 1, 2, 3}) start(node, false);

  ask();

  EXPECT_FALSE(await_all());
  EXPECT_THAT(reason, HasSubstr("none of its nodes has answered"));
}

}  // namespace
}  // namespace perdure::names
