#include "store/log/tenure.h"

#include <gtest/gtest.h>

#include "sim/disk.h"
#include "sim/loop.h"
#include "tests/store/whole_log_owner.h"

namespace perdure::store {
namespace {

constexpr Ballot earlier{100'000};
constexpr Ballot ours{300'000};
constexpr Ballot later{400'001};

/// The owner of a shard of four that has adopted two records, so its opening entry is the third.
class Counting : public ::testing::Test, WholeLogOwner {
 protected:
  Counting() {
    roster.configure(log.config());
    for (const int node : {0, 1, 2}) roster.put(acknowledgement(node));
  }

  static Report acknowledgement(std::uint64_t node) {
    Report report{.node = NodeId{node}, .promise = ours, .head = {ours, 3}, .proven = true};
    for (const std::uint64_t each : {0, 1, 2, 3, 4}) report.boots.set(NodeId{each}, each + 1);
    return report;
  }

  void amend(std::uint64_t node, auto change) {
    Report report = acknowledgement(node);
    change(report);
    roster.put(report);
  }

  /// Node 4 is to take the place of node 2.
  void make_joint() {
    ShardConfig config = log.config();
    for (const int node : {0, 1, 3, 4}) config.add_next(node);
    config.set_joint(true);
    roster.configure(config);
  }

  static SavedLog adopted_log() {
    SavedLog saved{.promise = ours, .whole = true};
    saved.entries = {{{earlier, ""}}, {{earlier, "route"}}};
    for (const int node : {0, 1, 2, 3}) saved.config.add_members(node);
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
  void on_hand_over(ShardId, Task) override {}
  [[nodiscard]] bool is_recovering() const override { return false; }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  sim::Disk disk{chance};
  DiskRoom room{loop, disk, {.reserve_bytes = 0}};
  BlobStore blob_store{loop, std::make_unique<Pack>(disk), room, {}};
  Log log{adopted_log(), blob_store};
  std::uint64_t probe = 0;
  Tenure tenure{log, *this, probe};
  Roster roster;
};

TEST_F(Counting, ThreeOfFourCommit) { EXPECT_EQ(committed(), 3); }

TEST_F(Counting, ALongerLogOfAnEarlierBallotDoesNotCount) {
  amend(2, [](Report& report) { report.head = {earlier, 9}; });
  EXPECT_EQ(committed(), 0);
}

TEST_F(Counting, AReplicaThatHasPromisedALaterBallotDoesNotCount) {
  amend(2, [](Report& report) { report.promise = later; });
  EXPECT_EQ(committed(), 0);
}

TEST_F(Counting, AnUnprovenReplicaDoesNotCount) {
  amend(2, [](Report& report) { report.proven = false; });
  EXPECT_EQ(committed(), 0);
}

TEST_F(Counting, MembersMustAgreeOnTheirOwnBootsAndOnNoOthers) {
  amend(2, [](Report& report) { report.boots.set(NodeId{1}, 22); });
  EXPECT_EQ(committed(), 0);
  amend(3, [](Report& report) { report.boots.set(NodeId{2}, 33); });
  EXPECT_EQ(committed(), 3);
}

TEST_F(Counting, DuringAChangeTheOldSetAloneCommitsNothing) {
  make_joint();
  EXPECT_EQ(committed(), 0);
  roster.put(acknowledgement(4));
  EXPECT_EQ(committed(), 3);
}

TEST_F(Counting, DuringAChangeTheNewSetAloneCommitsNothing) {
  make_joint();
  roster.erase(NodeId{2});
  roster.put(acknowledgement(4));
  EXPECT_EQ(committed(), 0);
}

TEST_F(Counting, DuringAChangeTheBootsMustAgreeAcrossTheSets) {
  make_joint();
  amend(2, [](Report& report) { report.boots.set(NodeId{4}, 44); });
  roster.put(acknowledgement(4));
  EXPECT_EQ(committed(), 0);
}

TEST_F(Counting, ARecordIsForgottenOnlyOnceWhatReplacesItIsCommitted) {
  tenure.append("new route", {});
  tenure.forget({LogIndex{2}});
  ASSERT_EQ(committed(), 3);
  EXPECT_FALSE(tenure.forget_due(roster));
  EXPECT_EQ(log.at(2).payload(), "route");

  for (const int node : {0, 1, 2}) amend(node, [](Report& report) { report.head = {ours, 4}; });
  ASSERT_EQ(committed(), 4);
  EXPECT_TRUE(tenure.forget_due(roster));
  EXPECT_EQ(log.at(2).payload(), "");
}

TEST_F(Counting, ALogThatLacksWhatReplacesARecordKeepsIt) {
  wire::Forget forget;
  Position{ours, 4}.copy_to(forget.mutable_after());
  forget.add_indexes(2);
  log.forget(forget);
  EXPECT_EQ(log.at(2).payload(), "route");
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
