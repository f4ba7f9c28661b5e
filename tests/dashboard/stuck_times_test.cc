#include "dashboard/stuck_times.h"

#include <gtest/gtest.h>

namespace perdure::dashboard {
namespace {

struct StuckTimesTest : testing::Test {
  /// How long it is shown to have waited, if its node says `waited` at that time.
  Duration shown(Duration at, Duration waited, int resumes, const char* server = "ledger-0") {
    remote::ProcessInfo process;
    process.set_name("pay");
    process.set_origin("one");
    process.set_resumes(resumes);
    process.mutable_stuck()->set_server_name(server);
    process.mutable_stuck()->set_for_ns(waited.count());
    times.adjust(process, Instant{1h + at});
    return Duration(process.stuck().for_ns());
  }

  StuckTimes times;
};

TEST_F(StuckTimesTest, AWaitGoesOnAcrossMoves) {
  EXPECT_EQ(shown(100s, 100s, 0), 100s);
  EXPECT_EQ(shown(110s, 6s, 1), 110s);
  EXPECT_EQ(shown(115s, 11s, 1), 115s);
  EXPECT_EQ(shown(125s, 5s, 2), 125s);
}

TEST_F(StuckTimesTest, AnotherWaitStartsAfresh) {
  EXPECT_EQ(shown(100s, 100s, 0), 100s);
  EXPECT_EQ(shown(110s, 6s, 0), 6s);
  EXPECT_EQ(shown(120s, 5s, 1, "queue-0"), 5s);
  EXPECT_EQ(shown(170s, 5s, 2, "queue-0"), 5s);
}

}  // namespace
}  // namespace perdure::dashboard
