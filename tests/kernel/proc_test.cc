// /proc, as Debian's own tools and a supervisor read it. The host's kernel must say the same.

#include <gtest/gtest.h>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

TEST(Proc, TellsOfEveryProcessAndThreadAsLinuxDoes) {
  const std::vector<std::string> command{"/usr/bin/python3", PROGRAM_SOURCES "/proc.py"};
  const Outcome native = run_natively(command);
  ASSERT_EQ(native.status, 0);
  testing::Run run(command);
  run.crash_every = 97;
  EXPECT_EQ(run.finish(), native) << run.stream(outside::standard_error);
}

}  // namespace
}  // namespace perdure::testing
