#include "store/log/tenure.h"

#include <gtest/gtest.h>

#include "sim/disk.h"
#include "sim/loop.h"

namespace perdure::store {
namespace {

constexpr Ballot earlier{100'000};
constexpr Ballot ours{300'000};
constexpr Ballot later{400'001};

/// The owner of a shard of four that has adopted two records, so its opening entry is the third.
class Counting : public ::testing::Test, Owner {
 protected:
  Counting() { roster[0] = roster[1] = roster[2] = acknowledgement; }

  static SavedLog adopted_log() {
    SavedLog saved{.promise = ours, .whole = true};
    saved.entries = {{{earlier, ""}}, {{earlier, "route"}}};
    return saved;
  }

  std::uint64_t committed() {
    tenure.step(roster);
    return tenure.committed();
  }

  void on_owned(ShardId, Ballot, std::vector<Record>) override {}
  void on_committed(ShardId, LogIndex) override {}
  void on_lost(ShardId) override {}
  void on_quiesce(Task) override {}

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  sim::Disk disk{chance};
  Shelf shelf{loop, disk, {}, {}};
  Log log{adopted_log(), shelf};
  std::uint64_t probe = 0;
  Tenure tenure{log, *this, probe};
  Roster roster{4};
  const Report acknowledgement{
      .promise = ours, .head = {ours, 3}, .proven = true, .boots = {1, 2, 3, 4}};
};

TEST_F(Counting, ThreeOfFourCommit) { EXPECT_EQ(committed(), 3); }

TEST_F(Counting, ALongerLogOfAnEarlierBallotDoesNotCount) {
  roster[2]->head = {earlier, 9};
  EXPECT_EQ(committed(), 0);
}

TEST_F(Counting, AReplicaThatHasPromisedALaterBallotDoesNotCount) {
  roster[2]->promise = later;
  EXPECT_EQ(committed(), 0);
}

TEST_F(Counting, AnUnprovenReplicaDoesNotCount) {
  roster[2]->proven = false;
  EXPECT_EQ(committed(), 0);
}

TEST_F(Counting, MembersMustAgreeOnTheirOwnBootsAndOnNoOthers) {
  roster[2]->boots[1] = 22;
  EXPECT_EQ(committed(), 0);
  roster[3] = acknowledgement;
  roster[3]->boots[2] = 33;
  EXPECT_EQ(committed(), 3);
}

TEST_F(Counting, ATrimNeverEndsOnAnEntryOfAnEarlierBallot) {
  tenure.trim(LogIndex{3});
  ASSERT_EQ(committed(), 3);
  EXPECT_EQ(log.base().index, 0);
  tenure.trim(LogIndex{4});
  ASSERT_EQ(committed(), 3);
  EXPECT_EQ(log.base().index, 3);
}

}  // namespace
}  // namespace perdure::store
