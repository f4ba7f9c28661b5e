#include "lab/scenario/disaster.h"

#include <gtest/gtest.h>

namespace perdure::lab {
namespace {

TEST(Disaster, ABackupsCutMustLieWithinItsCommand) {
  EXPECT_TRUE(check_cut(15, {10, 20}));
  EXPECT_FALSE(check_cut(9, {10, 20}));
  EXPECT_FALSE(check_cut(21, {10, 20}));
}

}  // namespace
}  // namespace perdure::lab
