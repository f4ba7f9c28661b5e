#include "site/identity/log_witness.h"

#include <gtest/gtest.h>

#include "tests/base/scratch_folder.h"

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

TEST_F(LogWitnessTest, ADamagedNoteAccusesNobody) {
  std::string bytes = read_file(file_).value();
  bytes[10] ^= 1;
  ASSERT_TRUE(replace_file(file_, bytes));

  EXPECT_FALSE(witness_.has_lost_batches(3, 40).value());
}

}  // namespace
}  // namespace perdure::site
