#include "dashboard/recovery.h"

#include <gtest/gtest.h>

namespace perdure::dashboard {
namespace {

struct Claim {
  int shard;
  int ballot;
  int running;
  int resuming = 0;
  bool inherited = false;
};

/// Two shards, which nodes 0 and 1 own at first, with 10 and 20 processes.
struct RecoveryTest : testing::Test {
  RecoveryTest() {
    answer(0, {{0, 1, 10}});
    answer(1, {{1, 1, 20}});
  }

  void answer(std::uint64_t node, const std::vector<Claim>& claims) {
    remote::Reply reply;
    for (const Claim& claim : claims) {
      remote::Reply::OwnedShard& shard = *reply.add_shards();
      shard.set_shard(claim.shard);
      shard.set_ballot(claim.ballot);
      shard.set_inherited(claim.inherited);
      shard.mutable_tally()->set_running(claim.running);
      shard.mutable_tally()->set_resuming(claim.resuming);
    }
    map.on_answer(NodeId{node}, reply, now);
    pass(100ms);
  }
  void lose(std::uint64_t node, Instant since) {
    recovery.on_loss(NodeId{node}, map.on_silence(NodeId{node}, since), since);
    pass(100ms);
  }
  void pass(Duration time) { recovery.follow(map, now += time); }
  [[nodiscard]] Json shown() const { return recovery.json(now); }

  Instant now{1h};
  ShardMap map{2, now};
  Recovery recovery;
};

TEST_F(RecoveryTest, FollowsALostNodesProcessesUntilAllAreBack) {
  lose(0, now);
  answer(1, {{0, 2, 4, 6}, {1, 1, 20}});
  EXPECT_FALSE(shown()["over"]);
  answer(1, {{0, 2, 10}, {1, 1, 20}});
  pass(1min);

  EXPECT_EQ(shown(), Json::parse(R"({"over": true, "took_s": 0.3, "began_ago_s": 60.3,
      "began_unseen": false, "lost": ["node-0"], "stopped": [],
      "shards": 1, "shards_unowned": 0, "course": [
      {"at_s": 0.0, "back": 0, "resuming": 0, "waiting": 10},
      {"at_s": 0.2, "back": 4, "resuming": 6, "waiting": 0},
      {"at_s": 0.3, "back": 10, "resuming": 0, "waiting": 0}]})"));
}

TEST_F(RecoveryTest, AFailoverThatEndedBeforeTheSilenceWasNoticedIsStillShown) {
  const Instant asked = now;
  answer(1, {{0, 2, 10}, {1, 1, 20}});
  EXPECT_TRUE(map.is_superseded(NodeId{0}));
  EXPECT_FALSE(map.is_superseded(NodeId{1}));
  lose(0, asked);

  EXPECT_TRUE(shown()["over"]);
  EXPECT_EQ(shown()["course"].back()["back"], 10);
  EXPECT_EQ(map.shards()[0].node, NodeId{1});
}

TEST_F(RecoveryTest, TwoNodesLostTogetherCountFromTheStartThoughOneIsNoticedLater) {
  const Instant outage = now;
  lose(0, outage);
  lose(1, outage + 1ms);

  EXPECT_EQ(shown()["course"],
            Json::parse(R"([{"at_s": 0.0, "back": 0, "resuming": 0, "waiting": 30}])"));
  EXPECT_EQ(shown()["shards_unowned"], 2);
}

TEST_F(RecoveryTest, ANodeThatComesBackWithTheSameBallotsLeavesTheLastRealRecoveryOnShow) {
  lose(0, now);
  answer(0, {{0, 2, 10}});
  const Json real = shown()["course"];

  lose(1, now);
  EXPECT_FALSE(shown()["over"]);
  answer(1, {{1, 1, 20}});

  EXPECT_TRUE(shown()["over"]);
  EXPECT_EQ(shown()["lost"], Json::array({"node-0"}));
  EXPECT_EQ(shown()["course"], real);
}

TEST_F(RecoveryTest, CountsANodeWithNoShardIfItWasLostInTheSameOutage) {
  lose(4, now);
  pass(1min);
  for (const int node : {2, 0, 3}) lose(node, now);

  EXPECT_EQ(shown()["lost"], Json::array({"node-0", "node-2", "node-3"}));
}

TEST_F(RecoveryTest, AReplacedOwnersClaimIsIgnored) {
  answer(1, {{0, 2, 3, 7}, {1, 1, 20}});
  answer(0, {{0, 1, 10}});
  answer(0, {});

  EXPECT_EQ(map.shards()[0].node, NodeId{1});
  EXPECT_FALSE(map.shards()[0].unowned_since);
  EXPECT_EQ(map.shards()[0].tally.running(), 3U);
}

TEST_F(RecoveryTest, APlannedMoveIsNoRecoveryButAShardThatStaysUnownedIs) {
  answer(0, {});
  answer(1, {{0, 2, 0, 10}, {1, 1, 20}});
  pass(1min);
  EXPECT_TRUE(shown().is_null());

  answer(1, {{0, 2, 10}});
  pass(2s);
  EXPECT_EQ(shown()["course"].back()["waiting"], 20);
}

TEST_F(RecoveryTest, ANodeThatIsStoppedJustAfterItsDrainIsNoLoss) {
  lose(0, now);
  answer(1, {{0, 2, 4, 6, true}, {1, 1, 20}});

  EXPECT_TRUE(shown().is_null());
}

TEST_F(RecoveryTest, OneThatBeganBeforeTheDashboardSaysSo) {
  map = ShardMap(2, now);
  pass(2s);
  answer(0, {{0, 2, 10}, {1, 2, 20}});

  EXPECT_TRUE(shown()["over"]);
  EXPECT_TRUE(shown()["began_unseen"]);
}

TEST_F(RecoveryTest, ALongOneKeepsABoundedCourseFromItsStartToItsEnd) {
  lose(0, now);
  for (int back = 0; back <= 5000; ++back) answer(1, {{0, 2, back, 5000 - back}, {1, 1, 20}});

  const Json course = shown()["course"];
  EXPECT_LE(course.size(), 400U);
  EXPECT_EQ(course.front()["waiting"], 10);
  EXPECT_EQ(course.back()["back"], 5000);
}

}  // namespace
}  // namespace perdure::dashboard
