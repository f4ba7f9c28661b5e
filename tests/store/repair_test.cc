// The production coordinator, looking after real stores.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "tests/store/coordinated_site.h"

namespace perdure::store::testing {
namespace {

using ::testing::Each;
using ::testing::IsEmpty;

class Repair : public ::testing::Test {
 protected:
  void make_site(std::size_t nodes, std::size_t racks) {
    racks_ = racks;
    site.emplace(1, SimulatedSite::Shape{.nodes = nodes, .shards = 4 * nodes}, racks);
    ASSERT_TRUE(is_in_order_within(5s));
    for (std::size_t number = 0; number < 4 * nodes; ++number) {
      const ShardId shard{number};
      site->node(site->owner_of(shard).value()).append_blob(shard, {number, 500});
    }
    site->run_for(1s);
  }

  void set_racks(std::size_t racks) { site->set_racks(racks_ = racks); }

  void TearDown() override { EXPECT_THAT(site->violations, IsEmpty()); }

  bool is_in_order_within(Duration limit) {
    return site->run_until([&] { return site->is_in_order(); }, limit, 500ms);
  }

  /// By node. It also checks that no shard has two members in a rack.
  std::vector<int> replicas() {
    std::vector<int> counts(site->shape().nodes);
    for (const auto& shard : site->survey().shards) {
      std::set<std::size_t> racks;
      for (const std::uint64_t node : shard.config().members()) {
        ++counts[node];
        EXPECT_TRUE(racks.insert(node % racks_).second);
      }
    }
    return counts;
  }

  std::vector<int> owned() {
    std::vector<int> counts(site->shape().nodes);
    for (const auto& shard : site->survey().shards) {
      if (shard.owner) ++counts[shard.owner->value()];
    }
    return counts;
  }

  void cut_power(std::size_t node) { site->machine(node).cut_power(); }

  std::optional<CoordinatedSite> site;

 private:
  std::size_t racks_ = 0;
};

TEST_F(Repair, AQuorumThatWasGivenUpIsErasedWhenItReturns) {
  site.emplace(1, SimulatedSite::Shape{.nodes = 8}, 4);
  const auto view = [&] { return site->survey().shards.at(0); };
  ASSERT_TRUE(is_in_order_within(5s));
  ShardConfig alone = view().config();
  const Nodes lost = coordinator::members_of(alone);
  for (const NodeId node : lost) cut_power(node.value());
  const NodeId survivor = *site->survey().answered.begin();
  alone.clear_members();
  alone.add_members(survivor.value());
  AdminRequest request;
  *request.add_accept_loss() = alone;
  site->run_for(3s);
  site->ask(survivor.value(), request);
  ASSERT_TRUE(site->run_until([&] { return view().config().members_size() == 4; }, 60s, 100ms));

  site->start_stopped_nodes();
  site->run_for(3s);

  for (const NodeId node : lost) EXPECT_FALSE(site->node(node.value()).owns(ShardId{0}));
  EXPECT_THAT(view().given_up, IsEmpty());
  // The two eras' histories differ, as is meant.
  site->violations.clear();
}

TEST_F(Repair, ASurveyShowsTheNodesThatRunButWereNotAsked) {
  site.emplace(1, SimulatedSite::Shape{.nodes = 8}, 4);
  ASSERT_TRUE(is_in_order_within(5s));
  cut_power(6);
  AdminRequest request;
  request.mutable_seek_all_but();
  site->ask(7, request);
  site->run_for(2s);
  const auto& reply = site->ask(7, {});
  site->run_for(1s);

  const coordinator::Survey survey({{NodeId{7}, reply.value()}}, 1);

  EXPECT_EQ(survey.unreached.size(), 6);
  EXPECT_FALSE(survey.unreached.contains(NodeId{6}));
}

TEST_F(Repair, AHealthySiteIsLeftAlone) {
  for (const auto& [nodes, racks] : {std::pair(5, 5), std::pair(7, 3), std::pair(9, 4)}) {
    make_site(nodes, racks);

    site->run_for(40s);

    for (const auto& shard : site->survey().shards) {
      EXPECT_EQ(shard.config().version(), 1) << nodes;
      EXPECT_EQ(site->history(ShardId{shard.config().shard()}).owners(), 1) << nodes;
    }
  }
}

TEST_F(Repair, ALostMachineIsReplacedAfterAMinuteAndGetsItsShareWhenItReturns) {
  make_site(6, 6);
  cut_power(2);

  site->run_for(55s);
  EXPECT_EQ(replicas()[2], 16);
  site->run_for(25s);
  std::vector<int> counts = replicas();
  EXPECT_EQ(counts[2], 0);
  counts.erase(counts.begin() + 2);
  EXPECT_LE(std::ranges::max(counts) - std::ranges::min(counts), 2);

  site->start(2);
  site->run_for(70s);
  EXPECT_TRUE(site->is_in_order());
  EXPECT_GE(replicas()[2], 14);
  EXPECT_GE(owned()[2], 3);
}

TEST_F(Repair, IsNotPutOffByCoordinatorsThatKeepBeingRestarted) {
  make_site(5, 5);
  cut_power(4);

  for (int restarts = 0; restarts < 7; ++restarts) {
    site->run_for(20s);
    site->coordinator_host(0).kill();
    site->coordinator_host(1).kill();
    site->start_stopped_coordinators();
  }

  EXPECT_EQ(replicas()[4], 0);
}

TEST_F(Repair, OfALostMachineBeginsAFewShardsAtATimeAndMovesNoneAgain) {
  make_site(9, 9);
  cut_power(2);
  site->run_for(5s);
  const auto tenures = [&] {
    std::size_t sum = 0;
    for (std::size_t shard = 0; shard < 36; ++shard) sum += site->history(ShardId{shard}).owners();
    return sum;
  };
  const std::size_t after_failover = tenures();
  const int lost = replicas()[2];

  ASSERT_TRUE(site->run_until([&] { return replicas()[2] < lost; }, 70s, 100ms));
  site->run_for(500ms);
  EXPECT_GE(replicas()[2], lost - 4);
  site->run_for(40s);

  EXPECT_EQ(replicas()[2], 0);
  EXPECT_EQ(tenures(), after_failover);
}

TEST_F(Repair, ANodeThatCannotWriteIsReplacedAndGetsItsShareOnceItCan) {
  make_site(5, 5);
  site->machine(2).disk().fail_syncs(UINT64_MAX);
  for (std::size_t number = 0; number < 20; ++number) {
    const ShardId shard{number};
    site->node(site->owner_of(shard).value()).append_blob(shard, {100 + number, 500});
  }

  site->run_for(55s);
  EXPECT_EQ(replicas()[2], 16);
  site->run_for(35s);
  EXPECT_EQ(replicas()[2], 0);
  site->run_for(1min);
  for (const auto& shard : site->survey().shards) {
    EXPECT_FALSE(takes_part(shard.config(), NodeId{2}));
  }

  site->machine(2).disk().fail_syncs(0);
  site->run_for(90s);
  EXPECT_TRUE(site->is_in_order());
  EXPECT_GE(replicas()[2], 14);
}

TEST_F(Repair, ASiteThatGainsAThirdRackOutlivesTheLossOfAny) {
  make_site(6, 2);

  set_racks(3);
  site->run_for(2min);

  const std::vector<int> counts = replicas();
  EXPECT_EQ(std::reduce(counts.begin(), counts.end()), 3 * 24);
  for (std::size_t rack = 0; rack < 3; ++rack) {
    cut_power(rack);
    cut_power(rack + 3);
    site->run_for(5s);
    for (const auto& shard : site->survey().shards) EXPECT_TRUE(shard.owner) << rack;
    site->start_stopped_nodes();
    site->run_for(5s);
  }
}

TEST_F(Repair, ARackThatReturnsAfterItsRepairGetsTheSameRolesBack) {
  make_site(10, 5);
  const auto placement = [&] {
    std::vector<Nodes> members;
    for (const auto& shard : site->survey().shards) {
      members.push_back(coordinator::members_of(shard.config()));
    }
    return members;
  };
  const std::vector<Nodes> before = placement();
  cut_power(1);
  cut_power(6);
  site->run_for(90s);
  ASSERT_EQ(replicas()[1] + replicas()[6], 0);

  site->start_stopped_nodes();
  site->run_for(80s);

  EXPECT_EQ(placement(), before);
  EXPECT_THAT(owned(), Each(4));
}

TEST_F(Repair, WithNoSpareRackTheReplicasWait) {
  make_site(8, 4);
  cut_power(1);
  cut_power(5);

  site->run_for(90s);

  EXPECT_THAT(replicas(), Each(16));
}

TEST_F(Repair, AReturnedNodeGetsItsShardsBackOneByOneOnceTheSiteIsCalm) {
  make_site(4, 4);
  cut_power(1);
  site->run_for(5s);
  site->start(1);

  site->run_for(18s);
  EXPECT_EQ(owned()[1], 0);
  site->node(0).recovering = true;
  site->run_for(20s);
  EXPECT_EQ(owned()[1], 0);
  site->node(0).recovering = false;
  site->run_for(2s);
  EXPECT_LE(owned()[1], 2);
  site->run_for(4s);

  EXPECT_THAT(owned(), Each(4));
}

TEST_F(Repair, OneProcessThatNeverResumesStopsNeitherTheSparesNorTheBalance) {
  make_site(7, 7);
  site->node(1).recovering = true;
  cut_power(0);
  site->run_for(100s);
  for (const auto& shard : site->survey().shards) {
    EXPECT_THAT(shard.config().spares(),
                ::testing::ElementsAre(::testing::Ne(0), ::testing::Ne(0)));
  }

  site->start(0);

  EXPECT_TRUE(site->run_until([&] { return owned()[0] > 0; }, 5min, 1s));
}

TEST_F(Repair, PassesOverANodeWhoseDiskIsFull) {
  make_site(10, 5);
  const int before = replicas()[4];
  sim::Disk& disk = site->machine(4).disk();
  disk.set_size(64 << 20);
  ASSERT_TRUE(
      disk.create("filler").value()->write(0, std::string((64 << 20) - disk.used_bytes(), 'x')));
  site->run_for(3s);
  ASSERT_EQ(site->node(4).store().disk().state(), DiskStatus::FULL);
  cut_power(3);
  cut_power(8);

  site->run_for(2min);

  const std::vector<int> after = replicas();
  EXPECT_EQ(after[3] + after[8], 0);
  EXPECT_LE(after[4], before);
}

TEST_F(Repair, ARetiredNodeIsEmptiedEvenIfTheControlStoreIsWipedMeanwhile) {
  make_site(5, 5);

  site->set_retired({NodeId{0}});
  site->run_for(1500ms);
  site->control.items.clear();

  EXPECT_TRUE(is_in_order_within(1min));
  site->run_for(30s);
  EXPECT_EQ(replicas()[0], 0);
  EXPECT_EQ(owned()[0], 0);
}

}  // namespace
}  // namespace perdure::store::testing
