// tests/e2e/test_stored_fleets.py replays real logs of earlier releases. These are of the switch
// itself.

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <csignal>

#include "kernel/syscalls/families.h"
#include "legacy/kernel/old_calls.h"
#include "tests/kernel/run.h"

namespace perdure::kernel {
namespace {

TEST(OldEmulation, KeepsTheFingerprintsAndFixedRepliesOfItsTable) {
  EXPECT_EQ(system_calls().find(SYS_msync)->argument_count, 3);
  EXPECT_EQ(old_system_calls().find(SYS_msync)->argument_count, 2);
  EXPECT_EQ(system_calls().find(SYS_munlock)->constant, std::nullopt);
  EXPECT_EQ(old_system_calls().find(SYS_munlock)->constant, 0);
}

TEST(OldEmulation, ALimitThatItIgnoredBindsOnceTheProcessIsConverted) {
  testing::Run run(
      {"/bin/sh", "-c",
       "ulimit -f 0; echo x > /tmp/a; echo before; sleep 1; echo x > /tmp/b; echo after"});
  run.convert_when_asleep(2);
  EXPECT_EQ(run.finish(), (testing::Outcome{128 + SIGXFSZ, "before\n"}));
}

// The new emulation would refuse this option, were the wait run again under it.
TEST(OldEmulation, ACallThatIsBlockedAtTheConversionEndsAsItBegan) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import os, time
for _ in range(2):
    if os.fork() == 0:
        os._exit(time.sleep(1) or 0)
    try:
        print(os.waitpid(-1, 0x1000)[1], flush=True)
    except OSError as error:
        print(error.strerror)
)"});
  run.convert_when_asleep(2);
  EXPECT_EQ(run.finish().output, "0\nInvalid argument\n");
}

TEST(OldEmulation, ACallThatIsBlockedThroughTwoConversionsEndsAsItBegan) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import os, time
if os.fork() == 0:
    os._exit(time.sleep(1) or 0)
print(os.waitpid(-1, 0x1000)[1])
)"});
  run.convert_when_asleep(2);
  run.convert_when_asleep(3);
  EXPECT_EQ(run.finish().output, "0\n");
}

TEST(OldEmulation, EachVersionHasTheQuirksThatLastedUntilItOrLater) {
  EXPECT_TRUE(outside::Emulation(2).has({.until = 3}));
  EXPECT_TRUE(outside::Emulation(3).has({.until = 3}));
  EXPECT_FALSE(outside::Emulation(3).has({.until = 2}));
  EXPECT_FALSE(outside::Emulation().has({.until = 3}));
}

}  // namespace
}  // namespace perdure::kernel
