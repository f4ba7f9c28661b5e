#include "site/identity/log_witness.h"

#include <gtest/gtest.h>
#include <sched.h>

#include "tests/base/scratch_folder.h"
#include "tests/storage/loop_disk.h"

namespace perdure::site {
namespace {

class LogWitnessTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(witness_.begin(3));
    witness_.note(40);
  }

  const testing::ScratchFolder scratch_;
  const Path file_ = scratch_.path() / "last-batch";
  LogWitness witness_{file_};
};

TEST_F(LogWitnessTest, OnlyALogThatEndsBeforeTheNoteOfItsOwnStartHasLostBatches) {
  const LogWitness later(file_);

  EXPECT_TRUE(later.has_lost_batches(3, 39).value());
  EXPECT_FALSE(later.has_lost_batches(3, 40).value());
  EXPECT_FALSE(later.has_lost_batches(3, 41).value());
  EXPECT_FALSE(later.has_lost_batches(4, 39).value());
}

TEST_F(LogWitnessTest, AnEmptiedStoreIsNotHeldToTheNoteAtLaterStarts) {
  EXPECT_FALSE(witness_.has_lost_batches(3, 1).value());
  EXPECT_FALSE(witness_.has_lost_batches(3, 5).value());
}

TEST_F(LogWitnessTest, ANoteOutlastsAPowerCut) {
  testing::LoopDisk disk(scratch_.path() / "disk");
  if (::unshare(CLONE_NEWNS) != 0 || ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, {}) != 0 ||
      !disk.make()) {
    GTEST_SKIP() << "it needs root, loop devices and mkfs.ext4";
  }
  const Path file = disk.folder() / "last-batch";
  {
    // Its end waits for the sync that a note has asked for.
    LogWitness witness(file);
    ASSERT_TRUE(witness.begin(3));
    witness.note(40);
  }

  disk.cut_power(testing::Keeps::nothing);

  ASSERT_TRUE(disk.remount());
  EXPECT_TRUE(LogWitness(file).has_lost_batches(3, 39).value());
}

TEST_F(LogWitnessTest, ADamagedNoteAccusesNobody) {
  std::string bytes = read_file(file_).value();
  bytes[10] ^= 1;
  ASSERT_TRUE(replace_file(file_, bytes));

  EXPECT_FALSE(witness_.has_lost_batches(3, 40).value());
}

}  // namespace
}  // namespace perdure::site
