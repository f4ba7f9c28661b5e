// Node 1's machine hangs, another takes its place, and the first wakes.

#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

class ReplacedMachine : public Scenario {
 protected:
  ReplacedMachine() : Scenario({.nodes = 3}) {}

  /// Returns whether the new machine was proven.
  [[nodiscard]] bool replace_node_1() {
    site.machine(1).loop().pause(sleep);
    wakes_at = site.world.clock.now() + sleep;
    site.move_node(1, replacement.host());
    successor = &replacement.start<TestNode>(site, 1);
    return is_proven(*successor);
  }

  [[nodiscard]] bool is_proven(TestNode& node) {
    return site.run_until([&] {
      const auto shards = node.store().status();
      return !shards.empty() && shards.front().proven();
    });
  }

  void part(const std::string& one, const std::string& other) {
    site.world.fabric.cut(one, other);
    site.world.fabric.cut(other, one);
  }

  /// Node 2 misses a record, and then can reach only the old machine.
  void wake_beside_a_laggard() {
    for (const std::size_t node : {1, 2}) {
      part(site.machine(node).host(), site.machine(0).host());
      part(site.machine(node).host(), replacement.host());
    }
    ASSERT_TRUE(site.run_until([&] { return site.node(0).owns(shard); }));
    const std::size_t before = committed();
    site.node(0).append(shard);
    site.run_for(wakes_at + 10s - site.world.clock.now());
    EXPECT_EQ(committed(), before + 1);
    EXPECT_FALSE(site.node(1).owns(shard) || site.node(2).owns(shard));
  }

  /// Of nodes 0 and 2, only this one gets another site.toml.
  void restart_naming(std::size_t node, const sim::Machine& named) {
    TestNode& other = site.node(2 - node);
    const io::Address kept = io::Address::parse(other.store().addresses().at(NodeId{1})).value();
    cut_power({node});
    site.move_node(1, named.host());
    other.store().set_addresses({{NodeId{1}, kept}});
    start({node});
  }

  static constexpr Duration sleep = 20s;
  sim::Machine replacement{site.world, "replacement"};
  TestNode* successor = nullptr;
  Instant wakes_at;
};

TEST_F(ReplacedMachine, MakesNoQuorumWithALaggard) {
  ASSERT_TRUE(replace_node_1());
  wake_beside_a_laggard();
}

TEST_F(ReplacedMachine, MakesNoQuorumWithALaggardThatHasForgottenIt) {
  ASSERT_TRUE(replace_node_1());
  cut_power({2});
  start({2});
  ASSERT_TRUE(is_proven(site.node(2)));
  wake_beside_a_laggard();
}

TEST_F(ReplacedMachine, MakesNoQuorumEvenWithItsAddressBack) {
  ASSERT_TRUE(replace_node_1());
  site.move_node(1, site.machine(1).host());
  wake_beside_a_laggard();
}

TEST_F(ReplacedMachine, MakesNoQuorumWithALaggardThatRestartsWithItsOldAddress) {
  ASSERT_TRUE(replace_node_1());
  ASSERT_TRUE(commits());
  site.run_for(2s);
  ASSERT_TRUE(commits());
  site.run_for(1s);
  cut_power({2});
  site.move_node(1, site.machine(1).host());
  start({2});
  site.run_for(1s);
  wake_beside_a_laggard();
}

// No stamp of the new machine has reached anybody, so only the witness itself can know.
TEST_F(ReplacedMachine, MakesNoQuorumWithAWitnessOfItsSuccessorThatRestartsAtOnce) {
  ASSERT_TRUE(replace_node_1());
  replacement.loop().pause(sleep + 10s);
  restart_naming(2, site.machine(1));
  site.run_for(sleep + 5s);

  for (const std::size_t node : {1, 2}) {
    part(site.machine(node).host(), site.machine(0).host());
    part(site.machine(node).host(), replacement.host());
  }
  site.run_for(15s);

  ASSERT_TRUE(site.node(0).owns(shard) || successor->owns(shard));
  EXPECT_FALSE(site.node(1).owns(shard) || site.node(2).owns(shard));
}

// The fixture fails it if the shard's history contradicts itself.
TEST_F(ReplacedMachine, NeverCountsBesideItsSuccessorWhateverTheOthersName) {
  ASSERT_TRUE(replace_node_1());
  sim::Chance chance(1);
  for (int round = 0; round < 3000 && site.violations.empty(); ++round) {
    const std::size_t witness = 2 * chance.below(2);
    sim::Machine& machine = chance.percent(50) ? site.machine(1) : replacement;
    const Duration length = chance.below(3000) * 1ms;
    if (chance.percent(40)) {
      restart_naming(witness, machine);
    } else if (chance.percent(30)) {
      machine.loop().pause(2 * length);
    } else if (chance.percent(50)) {
      part(site.machine(0).host(), site.machine(2).host());
    } else {
      site.world.fabric.heal();
    }
    site.run_for(chance.percent(30) ? length / 100 : length);
    for (TestNode* node : {&site.node(0), &site.node(1), &site.node(2), successor}) {
      if (node->owns(shard) && chance.percent(30)) node->append(shard);
    }
  }
  EXPECT_GT(committed(), 100);
}

TEST_F(ReplacedMachine, CountsAgainOnceAllNameIt) {
  ASSERT_TRUE(replace_node_1());
  replacement.cut_power();
  site.move_node(1, site.machine(1).host());
  cut_power({0, 2});
  start({0, 2});
  site.run_for(sleep + 10s);

  ASSERT_TRUE(settles());
  cut_power({2});
  ASSERT_TRUE(is_owned_within(10s));
  EXPECT_TRUE(commits());
}

TEST_F(ReplacedMachine, DoesNotDisturbItsSuccessor) {
  ASSERT_TRUE(replace_node_1());
  cut_power({2});
  site.run_for(wakes_at - site.world.clock.now());
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(site.node(0).owns(shard));
    site.node(0).append(shard);
    site.run_for(50ms);
    ASSERT_TRUE(site.node(0).all_committed(shard));
  }
  EXPECT_EQ(successor->store().status().front().head_index(), status(0).head_index());
}

}  // namespace
}  // namespace perdure::store::testing
