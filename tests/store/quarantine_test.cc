// Nodes that flap or crawl, under the production coordinator with its default timers.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/store/coordinated_site.h"

namespace perdure::store::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;
using ::testing::SizeIs;

class Quarantining : public ::testing::Test {
 protected:
  void make_site(std::size_t nodes, std::size_t racks, coordinator::Patience patience = {}) {
    site.emplace(1, SimulatedSite::Shape{.nodes = nodes, .shards = 2 * nodes}, racks, patience);
    ASSERT_TRUE(within(5s, [&] { return site->is_in_order(); }));
    offer_load();
    site->run_for(3s);
  }

  void TearDown() override {
    EXPECT_THAT(site->violations, IsEmpty());
    for (const auto& shard : site->survey().shards) {
      EXPECT_EQ(shard.config().members_size(), site->terrain().members_possible());
    }
  }

  /// From now on, until the test ends or `is_mended`.
  void repeat(Duration period, const std::function<void()>& fault) {
    if (is_mended) return;
    fault();
    site->world.clock.after(period, [=, this] { repeat(period, fault); });
  }

  void flap(const std::vector<std::string>& hosts, Duration down, Duration up) {
    repeat(down + up, [=, this] {
      for (const std::string& host : hosts) site->world.fabric.isolate(host);
      site->world.clock.after(down, [this] { site->world.fabric.heal(); });
    });
  }

  void reboot(std::size_t node, Duration off) {
    site->machine(node).cut_power();
    site->world.clock.after(off, [=, this] { site->start(node); });
  }

  bool within(Duration limit, const std::function<bool()>& done) {
    return site->run_until(done, limit, 500ms);
  }

  bool is_any_quarantined_within(Duration limit) {
    return within(limit, [&] { return !site->quarantined().empty(); });
  }

  /// By the word of the shards' owners.
  int replicas_on(std::size_t node) {
    return std::ranges::count_if(site->survey().shards, [&](const auto& shard) {
      return takes_part(shard.config(), NodeId{node});
    });
  }

  int owned_by(std::size_t node) {
    return std::ranges::count(site->survey().shards, NodeId{node}, &coordinator::ShardView::owner);
  }

  void quarantine_flapping(std::size_t node) {
    flap({site->machine(node).host()}, 12s, 4s);
    ASSERT_TRUE(is_any_quarantined_within(75s));
    ASSERT_THAT(site->quarantined(), ElementsAre(Pair(NodeId{node}, FLAPPING)));
  }

  std::optional<CoordinatedSite> site;
  bool is_mended = false;

 private:
  void offer_load() {
    site->world.clock.after(400ms, [this] { offer_load(); });
    for (std::size_t number = 0; number < site->shape().shards; ++number) {
      const ShardId shard{number};
      if (const auto owner = site->owner_of(shard)) site->node(*owner).trim(shard, 2);
    }
  }
};

TEST_F(Quarantining, AFlappingNodeIsReplacedAndKeepsNoOtherFromGettingItsShardsBack) {
  make_site(10, 5);
  reboot(3, 2s);
  site->run_for(3s);
  ASSERT_EQ(owned_by(3), 0);

  quarantine_flapping(9);

  EXPECT_TRUE(within(25s, [&] { return replicas_on(9) == 0 && owned_by(3) >= 2; }));
  EXPECT_FALSE(within(60s, [&] { return replicas_on(9) > 0; }));
}

TEST_F(Quarantining, ADiskThatIsSlowOnlyForBlobsIsLeft) {
  make_site(5, 5);
  site->machine(4).loop().delay_worker("blob-write", 4s);
  std::uint64_t blobs_made = 0;
  repeat(500ms, [&] {
    for (std::size_t number = 0; number < site->shape().shards; ++number) {
      const ShardId shard{number};
      if (const auto owner = site->owner_of(shard)) {
        site->node(*owner).append_blob(
            shard, {++blobs_made, 1000},
            {.urgency = Urgency::background, .due = site->world.clock.now()});
      }
    }
  });

  EXPECT_TRUE(is_any_quarantined_within(120s));

  EXPECT_THAT(site->quarantined(), ElementsAre(Pair(NodeId{4}, BEHIND)));
  is_mended = true;
}

TEST_F(Quarantining, ItEndsTenMinutesAfterTheLastDropOut) {
  make_site(5, 5);
  quarantine_flapping(4);
  site->run_for(60s);

  is_mended = true;

  EXPECT_FALSE(within(580s, [&] { return site->quarantined().empty() || replicas_on(4) > 0; }));
  EXPECT_TRUE(within(80s, [&] { return replicas_on(4) == 8 && owned_by(4) == 2; }));
  EXPECT_THAT(site->quarantined(), IsEmpty());
}

TEST_F(Quarantining, AnOperatorCanEndItAndTheNodesPastIsThenForgotten) {
  make_site(5, 5);
  quarantine_flapping(4);
  is_mended = true;
  site->run_for(15s);

  site->end_quarantine();

  EXPECT_TRUE(within(60s, [&] { return replicas_on(4) == 8 && owned_by(4) == 2; }));
  reboot(4, 3s);
  EXPECT_FALSE(is_any_quarantined_within(10s));
}

TEST_F(Quarantining, ItOutlivesTheCoordinatorsTheControlStoreAndAPowerCut) {
  make_site(4, 4);
  quarantine_flapping(2);
  is_mended = true;
  site->run_for(20s);

  site->coordinator_host(0).kill();
  site->coordinator_host(1).kill();
  site->control.items.clear();
  for (std::size_t node = 0; node < 4; ++node) reboot(node, 1s);
  site->run_for(5s);
  site->start_stopped_coordinators();

  EXPECT_FALSE(within(60s, [&] { return owned_by(2) > 0; }));
  EXPECT_THAT(site->quarantined(), ElementsAre(Pair(NodeId{2}, FLAPPING)));
}

TEST_F(Quarantining, WithNoSpareRackTheNodeKeepsItsReplicasAndStillVotes) {
  make_site(4, 4);
  quarantine_flapping(2);
  is_mended = true;
  site->run_for(30s);
  EXPECT_EQ(replicas_on(2), 8);

  site->machine(0).cut_power();

  EXPECT_TRUE(within(3s, [&] { return owned_by(1) + owned_by(3) == 8; }));
}

TEST_F(Quarantining, ItsNodeTakesALostOnesReplicasIfNoOtherCan) {
  make_site(5, 5);
  quarantine_flapping(4);
  is_mended = true;
  ASSERT_TRUE(within(30s, [&] { return replicas_on(4) == 0; }));

  site->machine(0).cut_power();

  EXPECT_TRUE(within(90s, [&] { return replicas_on(0) == 0 && replicas_on(4) == 10; }));
  EXPECT_TRUE(within(5s, [&] { return owned_by(4) == 0; }));
}

TEST_F(Quarantining, ItHoldsOneRacksWorthAndFurtherFlappingNodesStopNothing) {
  make_site(7, 7);
  reboot(0, 2s);
  site->run_for(3s);

  flap({"host-3", "host-6"}, 12s, 4s);
  site->run_for(130s);

  EXPECT_THAT(site->quarantined(), SizeIs(1));
  EXPECT_EQ(replicas_on(3) + replicas_on(6), 0);
  EXPECT_GE(owned_by(0), 2);
}

TEST_F(Quarantining, DropOutsThatNoSurveyMeetsCountIfTheyCostTheNodeItsShards) {
  make_site(5, 5);

  repeat(30s, [&] { site->machine(1).stall(900ms); });

  ASSERT_TRUE(is_any_quarantined_within(130s));
  EXPECT_THAT(site->quarantined(), ElementsAre(Pair(NodeId{1}, FLAPPING)));
}

TEST_F(Quarantining, FreezesCountIfTheyCostTheNodeItsShards) {
  make_site(5, 5);

  repeat(30s, [&] { site->machine(1).loop().pause(2900ms); });

  ASSERT_TRUE(is_any_quarantined_within(130s));
  EXPECT_THAT(site->quarantined(), ElementsAre(Pair(NodeId{1}, FLAPPING)));
}

TEST_F(Quarantining, ACoordinatorWhoseLinkFlapsBlamesNoNodeAndStillBalances) {
  make_site(5, 5);
  reboot(3, 2s);
  site->run_for(3s);
  ASSERT_EQ(owned_by(3), 0);

  flap({"coordinator-0", "coordinator-1"}, 3s, 7s);
  repeat(10s, [&] {
    site->world.clock.after(2s, [&] { site->control.available = false; });
    site->world.clock.after(4s, [&] { site->control.available = true; });
  });

  EXPECT_FALSE(is_any_quarantined_within(100s));
  EXPECT_EQ(owned_by(3), 2);
}

TEST_F(Quarantining, ASlowDiskIsFound) {
  make_site(5, 5);

  site->machine(2).set_job_latency({150ms, 200ms});

  EXPECT_FALSE(is_any_quarantined_within(55s));
  EXPECT_TRUE(within(30s, [&] { return replicas_on(2) == 0 && site->is_in_order(); }));
  EXPECT_THAT(site->quarantined(), ElementsAre(Pair(NodeId{2}, SLOW_DISK)));
}

TEST_F(Quarantining, ANodeThatIsStarvedOfCpuTimeIsFoundAndGivesItsShardsAway) {
  make_site(4, 4);

  repeat(200ms, [&] { site->machine(2).loop().pause(180ms); });

  EXPECT_TRUE(within(75s, [&] { return owned_by(2) == 0 && site->is_settled(); }));
  EXPECT_THAT(site->quarantined(), ElementsAre(Pair(NodeId{2}, SLOW_LOOP)));
}

TEST_F(Quarantining, ANodeBehindASlowLinkIsFound) {
  make_site(5, 5);

  // Little by little, as a queue fills, so that the node never falls silent.
  for (Duration delay = 100ms; delay <= 1500ms; delay += 100ms) {
    for (const char* other : {"host-0", "host-1", "host-3", "host-4"}) {
      site->world.fabric.delay(other, "host-2", delay);
    }
    site->run_for(500ms);
  }

  ASSERT_TRUE(is_any_quarantined_within(90s));
  EXPECT_THAT(site->quarantined(), ElementsAre(Pair(NodeId{2}, BEHIND)));
}

TEST_F(Quarantining, RestartsOfTheWholeSiteCauseNoneThoughOneNodeIsAlwaysLate) {
  make_site(5, 5);

  repeat(20s, [&] {
    for (std::size_t node = 0; node < 5; ++node) reboot(node, node == 4 ? 9s : 2s);
  });

  EXPECT_FALSE(is_any_quarantined_within(175s));
}

TEST_F(Quarantining, RestartsOfEachNodeInTurnCauseNone) {
  make_site(5, 5);

  repeat(5s, [&, turn = std::make_shared<std::size_t>()] { reboot((*turn)++ % 5, 3s); });

  EXPECT_FALSE(is_any_quarantined_within(200s));
}

TEST_F(Quarantining, RestartsOfADrainedNodeCauseNone) {
  make_site(5, 5);
  site->set_drained({NodeId{1}});
  site->run_for(3s);

  repeat(10s, [&] { reboot(1, 5s); });

  EXPECT_FALSE(is_any_quarantined_within(100s));
}

TEST_F(Quarantining, ABurstOfRestartsOrOneLongAbsenceCausesNone) {
  make_site(5, 5);

  repeat(6s, [&] { reboot(1, 3s); });
  EXPECT_FALSE(is_any_quarantined_within(46s));
  is_mended = true;
  reboot(2, 100s);

  EXPECT_FALSE(is_any_quarantined_within(130s));
}

TEST_F(Quarantining, StallsOf300MillisecondsCauseNone) {
  make_site(5, 5);

  repeat(1500ms, [&] { site->machine(1).loop().pause(300ms); });

  EXPECT_FALSE(is_any_quarantined_within(130s));
}

TEST_F(Quarantining, ASiteThatIsSlowAsAWholeHasNone) {
  make_site(5, 5);

  for (std::size_t node = 0; node < 5; ++node) {
    site->machine(node).set_job_latency({30ms * (node + 1), 60ms * (node + 1)});
    repeat(200ms, [=, this] { site->machine(node).loop().pause(100ms + 15ms * node); });
  }

  EXPECT_FALSE(is_any_quarantined_within(130s));
}

}  // namespace
}  // namespace perdure::store::testing
