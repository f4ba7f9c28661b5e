#include "process/life/gate.h"

#include <gmock/gmock.h>

namespace perdure::process {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr HandleId handle{1};

class OutputGate : public ::testing::Test {
 protected:
  std::vector<std::uint64_t> released;
  int hurries = 0;
  Gate gate{{.release = [this](CallId call) { released.push_back(call.value()); },
             .hurry = [this] { ++hurries; }}};
};

TEST_F(OutputGate, AWriteLeavesOnlyOnceItsCausesAreCommitted) {
  gate.admit_write(CallId{1}, handle, Mark{5});
  EXPECT_EQ(hurries, 1);
  gate.on_committed(Mark{4});
  EXPECT_THAT(released, IsEmpty());

  gate.on_committed(Mark{5});

  EXPECT_THAT(released, ElementsAre(1));
}

TEST_F(OutputGate, AReadNeedsNoCommitButKeepsItsPlaceOnItsHandle) {
  gate.admit_write(CallId{1}, handle, Mark{5});
  gate.admit_read(CallId{2}, handle);
  gate.admit_read(CallId{3}, HandleId{2});
  EXPECT_THAT(released, ElementsAre(3));

  gate.on_committed(Mark{5});

  EXPECT_THAT(released, ElementsAre(3, 1, 2));
}

TEST_F(OutputGate, AWriteWaitsUntilEveryEarlierReadsResultIsCommitted) {
  gate.admit_read(CallId{1}, handle);
  gate.admit_read(CallId{2}, handle);
  gate.admit_write(CallId{3}, handle, Mark{5});
  gate.on_read_answered(handle, Mark{6});
  gate.on_committed(Mark{6});
  gate.on_read_answered(handle, Mark{7});
  EXPECT_THAT(released, ElementsAre(1, 2));

  gate.on_committed(Mark{7});

  EXPECT_THAT(released, ElementsAre(1, 2, 3));
}

TEST_F(OutputGate, OtherEffectsRunInTheOrderOfTheirCauses) {
  gate.after(Mark{2}, [&] { released.push_back(20); });
  gate.after(Mark{1}, [&] { released.push_back(10); });
  gate.after(Mark{3}, [&] { released.push_back(30); });

  gate.on_committed(Mark{2});

  EXPECT_THAT(released, ElementsAre(10, 20));
}

}  // namespace
}  // namespace perdure::process
