#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

constexpr std::size_t nodes = 32;

/// Each node shares shards with the three nodes on each side of it.
class Overload : public Scenario {
 protected:
  Overload() : Scenario({.nodes = nodes, .shards = nodes}) {}

  /// Each node stalls while its peers run, for longer than even a slow heartbeat may take.
  void stall_all() {
    for (std::size_t turn = 0; turn < 4; ++turn) {
      for (std::size_t node = turn; node < nodes; node += 4) site.machine(node).loop().pause(2s);
      site.run_for(2500ms);
    }
  }

  std::size_t elections_and_rehearsals() {
    std::size_t count = 0;
    for (std::uint32_t each = 0; each < nodes; ++each) {
      count += site.history(ShardId{each}).owners() + site.node(each).successions.size();
    }
    return count;
  }
};

TEST_F(Overload, StallsJustAfterTheStartCauseNoFailover) {
  const std::size_t before = elections_and_rehearsals();

  stall_all();

  ASSERT_TRUE(settles());
  EXPECT_EQ(elections_and_rehearsals(), before);
}

TEST_F(Overload, StallsThatGoOnStopCausingFailovers) {
  site.run_for(20s);
  stall_all();
  ASSERT_TRUE(settles());
  const std::size_t before = elections_and_rehearsals();

  for (int round = 0; round < 6; ++round) stall_all();

  ASSERT_TRUE(settles());
  EXPECT_EQ(elections_and_rehearsals(), before);
}

TEST_F(Overload, ALostOwnerIsStillSucceeded) {
  stall_all();

  cut_power({site.owner_of(shard).value()});

  EXPECT_TRUE(is_owned_within(4s));
}

TEST_F(Overload, FailoverIsQuickAgainOnceItHasPassed) {
  for (int round = 0; round < 3; ++round) stall_all();
  site.run_for(11s);

  cut_power({site.owner_of(shard).value()});

  EXPECT_TRUE(is_owned_within(700ms));
}

}  // namespace
}  // namespace perdure::store::testing
