#include "coordinator/symptoms.h"

#include <gmock/gmock.h>

namespace perdure::coordinator {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

/// Four nodes in four racks. Each owns one shard, and follows the other three.
struct SymptomsTest : ::testing::Test {
  SymptomsTest() {
    for (std::uint64_t node = 0; node < 4; ++node) {
      const std::string name = std::to_string(node);
      places.push_back({NodeId{node}, name, name, name});
      for (std::uint64_t shard = 0; shard < 4; ++shard) {
        store::ShardStatus& status = *replies[NodeId{node}]->add_shards();
        status.set_ballot(1);
        status.set_proven(true);
        status.set_owned(shard == node);
        status.mutable_config()->set_shard(shard);
        status.mutable_config()->set_shard_count(4);
        for (int member = 0; member < 4; ++member) status.mutable_config()->add_members(member);
      }
    }
  }

  void blame(std::uint64_t node, std::initializer_list<int> owners) {
    for (const int owner : owners) replies[NodeId(owner)]->mutable_shards(owner)->add_ailing(node);
  }
  store::Delays& delays(std::uint64_t node) { return *replies[NodeId{node}]->mutable_delays(); }
  [[nodiscard]] Symptoms symptoms() const { return {Survey(replies, 4), Terrain(places, {})}; }

  std::vector<NodePlace> places;
  NodeAdmin::Replies replies;
};

TEST_F(SymptomsTest, ANodeThatOnlyTheCoordinatorCannotReachIsNotAbsent) {
  replies[NodeId{3}] = fail(ETIMEDOUT, "no answer");
  EXPECT_THAT(symptoms().absent, IsEmpty());

  blame(3, {0, 1, 2});
  EXPECT_THAT(symptoms().absent, ElementsAre(NodeId{3}));
}

TEST_F(SymptomsTest, ACutBetweenTwoRacksPutsNeitherBehind) {
  blame(3, {0});
  blame(0, {3});
  EXPECT_THAT(symptoms().behind, IsEmpty());

  blame(3, {1});
  EXPECT_THAT(symptoms().behind, ElementsAre(NodeId{3}));
}

TEST_F(SymptomsTest, ANodeWithAFullDiskIsNotBehind) {
  blame(3, {0, 1, 2});
  store::AdminReply& full = *replies[NodeId{3}];
  full.mutable_disk()->set_state(store::DiskStatus::FULL);
  for (store::ShardStatus& status : *full.mutable_shards()) status.set_disk_fails(true);

  EXPECT_THAT(symptoms().behind, IsEmpty());
}

TEST_F(SymptomsTest, ALateLoopCountsOnlyBesideThoseOfOtherHosts) {
  delays(1).set_loop_us(200'000);
  EXPECT_THAT(symptoms().slow, ElementsAre(Pair(NodeId{1}, store::SLOW_LOOP)));

  for (NodePlace& place : places) place.host = "localhost";
  EXPECT_THAT(symptoms().slow, IsEmpty());
}

TEST_F(SymptomsTest, ASlowWriteCountsOnlyBesideQuickOnesAndNotBesideIdleNodes) {
  delays(1).set_write_us(400'000);
  EXPECT_THAT(symptoms().slow, IsEmpty());

  for (const int node : {0, 2}) delays(node).set_write_us(100'000);
  EXPECT_THAT(symptoms().slow, IsEmpty());

  for (const int node : {0, 2}) delays(node).set_write_us(2'000);
  EXPECT_THAT(symptoms().slow, ElementsAre(Pair(NodeId{1}, store::SLOW_DISK)));
}

}  // namespace
}  // namespace perdure::coordinator
