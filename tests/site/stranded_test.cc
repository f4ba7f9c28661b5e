#include "site/lifecycle/stranded.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace perdure::site {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// Node 0 owns the only shard, whose members are nodes 0 to 3.
struct Stranded : ::testing::Test {
  std::set<std::uint64_t> without(const std::set<NodeId>& leavers) {
    return find_stranded_shards(std::bind_front(&Stranded::survey, this), leavers);
  }

  coordinator::Survey survey(Duration patience) {
    ++surveys;
    coordinator::NodeAdmin::Replies replies;
    for (std::uint64_t node = 0; node < 4; ++node) {
      store::AdminReply reply;
      store::ShardStatus& shard = *reply.add_shards();
      shard.set_owned(node == 0);
      shard.mutable_config()->set_shard_count(1);
      for (std::uint64_t member = 0; member < 4; ++member) {
        shard.mutable_config()->add_members(member);
        if (delays[member] < Duration::max()) reply.add_peers(member);
      }
      replies[NodeId{node}] = reply;
      if (delays[node] > patience) replies[NodeId{node}] = fail(ETIMEDOUT);
    }
    return {replies, 1};
  }

  std::array<Duration, 4> delays{};
  int surveys = 0;
};

TEST_F(Stranded, ASlowOwnerIsWaitedFor) {
  delays[0] = 3s;

  EXPECT_THAT(without({NodeId{2}, NodeId{3}}), ElementsAre(0));
}

TEST_F(Stranded, ASlowMemberStillCounts) {
  delays[1] = 3s;

  EXPECT_THAT(without({NodeId{3}}), IsEmpty());
}

TEST_F(Stranded, ANodeThatNoOtherHearsIsNotWaitedFor) {
  delays[1] = Duration::max();

  EXPECT_THAT(without({NodeId{3}}), ElementsAre(0));
  EXPECT_EQ(surveys, 1);
}

TEST_F(Stranded, ALeaverSavesItsOwnShards) {
  EXPECT_THAT(without({NodeId{0}, NodeId{1}}), IsEmpty());
}

}  // namespace
}  // namespace perdure::site
