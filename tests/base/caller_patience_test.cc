#include "base/caller_patience.h"

#include <gtest/gtest.h>

namespace perdure {
namespace {

TEST(CallerPatience, OutlastsTwoShortPausesButNotALoop) {
  CallerPatience patience;
  EXPECT_EQ(patience.after_pause(30ms), 15ms);
  EXPECT_EQ(patience.after_pause(1ms), 15ms);
  EXPECT_EQ(patience.after_pause(1ms), 15ms);
  EXPECT_EQ(patience.after_pause(1ms), 100us);
}

}  // namespace
}  // namespace perdure
