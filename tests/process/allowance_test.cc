#include "process/history/allowance.h"

#include <gtest/gtest.h>

#include "tests/process/memory_shard.h"

namespace perdure::process {
namespace {

constexpr std::size_t kib = 1024;

class AllowanceTest : public ::testing::Test {
 protected:
  /// The process holds 1,000 KiB, in ten blobs.
  AllowanceTest() {
    allowance_.on_base({});
    EXPECT_TRUE(checkpoint(0, 10));
  }

  void set_room(std::size_t bytes) {
    store_.left = {.bytes = bytes, .share_bytes = bytes, .headroom_bytes = 600 * kib};
    log_.room().refresh();
  }

  /// Drops the oldest blobs and adds others of 100 KiB. False if it has to wait.
  bool checkpoint(std::size_t dropped, std::size_t added,
                  const std::map<BlobId, double>& live_parts = {}) {
    holds_.clear();
    std::vector next(blobs_.begin() + static_cast<std::ptrdiff_t>(dropped), blobs_.end());
    for (std::size_t count = 0; count < added; ++count) {
      holds_.push_back(allowance_.put_blob(next.emplace_back(BlobId::random()),
                                           std::make_shared<std::string>(100 * kib, 'x'), {},
                                           [] {}));
    }
    holds_.push_back(allowance_.on_packed(next, live_parts));
    if (allowance_.is_blocked()) return false;
    allowance_.on_stored();
    allowance_.on_base(blobs_ = next);
    holds_.clear();
    log_.room().refresh();
    return true;
  }

  testing::MemoryShard store_;
  ShardLog log_{store_, ShardId{0}, Ballot{1}, {}};
  Allowance allowance_{log_};
  std::vector<BlobId> blobs_;
  std::vector<Hold> holds_;
};

TEST_F(AllowanceTest, AProcessThatDoesNotGrowKeepsCheckpointingWhenOthersHaveTakenTheRoom) {
  set_room(400 * kib);

  for (int round = 0; round < 20; ++round) ASSERT_TRUE(checkpoint(2, 2));
  EXPECT_TRUE(allowance_.has_room(0));
}

TEST_F(AllowanceTest, GrowthTakesNoneOfTheHeadroom) {
  set_room(680 * kib);

  EXPECT_FALSE(checkpoint(0, 1));
  EXPECT_FALSE(allowance_.has_room(0));
  EXPECT_EQ(store_.blobs.size(), 10);
}

TEST_F(AllowanceTest, GrowthLeavesTheHeadroomEvenIfOtherNodesGrowAtOnce) {
  set_room(950 * kib);
  EXPECT_FALSE(checkpoint(0, 1));

  set_room(1050 * kib);
  EXPECT_TRUE(checkpoint(0, 1));
}

TEST_F(AllowanceTest, ASmallProcessThatGrowsFastTakesNoneOfALargeHeadroom) {
  store_.left = {.bytes = 16000 * kib, .share_bytes = 16000 * kib, .headroom_bytes = 17000 * kib};
  log_.room().refresh();

  EXPECT_FALSE(checkpoint(0, 5));
  EXPECT_FALSE(allowance_.has_room(0));
  EXPECT_TRUE(checkpoint(4, 5));
}

TEST_F(AllowanceTest, ALibraryThatIsStoredAlreadyIsNoGrowth) {
  const Hold put = store_.put_blob({}, blobs_.emplace_back(BlobId::random()),
                                   std::make_shared<std::string>(2000 * kib, 'x'), {}, [] {});
  store_.left = {.bytes = 16000 * kib, .share_bytes = 16000 * kib, .headroom_bytes = 17000 * kib};
  log_.room().refresh();

  EXPECT_TRUE(checkpoint(1, 1));
  EXPECT_TRUE(allowance_.has_room(0));
  EXPECT_FALSE(checkpoint(0, 5));
}

TEST_F(AllowanceTest, DeadPagesAreNoGrowth) {
  set_room(400 * kib);

  EXPECT_TRUE(checkpoint(0, 1, {{blobs_[0], 0.5}, {blobs_[1], 0.5}}));
}

TEST_F(AllowanceTest, SmallStepsDoNotRaiseAReservation) {
  set_room(400 * kib);

  // It may pass its reservation by 25 KiB, and each step is of 20.
  ASSERT_TRUE(checkpoint(0, 1, {{blobs_[0], 0.2}}));
  EXPECT_FALSE(checkpoint(1, 1, {{blobs_[1], 0.4}}));
}

TEST_F(AllowanceTest, ACheckpointThatCannotFinishStoresNothingAndItsSteadyProgramRunsOn) {
  set_room(400 * kib);

  EXPECT_FALSE(checkpoint(5, 5));
  EXPECT_EQ(store_.blobs.size(), 10);
  EXPECT_TRUE(allowance_.has_room(1 * kib));
  EXPECT_FALSE(allowance_.has_room(100 * kib));
}

}  // namespace
}  // namespace perdure::process
