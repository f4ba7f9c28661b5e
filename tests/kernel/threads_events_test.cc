// Which thread sees what comes from outside, and when a computing one must make way for it.

#include <gmock/gmock.h>

#include <csignal>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using State = kernel::Kernel::State;
using Process = testing::Run;

std::vector<std::string> python(const std::string& text) {
  return {"/usr/bin/python3", "-Suc", "import _thread, os, signal, time\n" + text};
}

TEST(Threads, TheFirstOneHandlesASignalToItsProcess) {
  Process run(python(R"(
signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
_thread.start_new_thread(lambda: (time.sleep(1), os.kill(os.getpid(), 15), time.sleep(9), os._exit(1)), ())
time.sleep(100)
)"));

  EXPECT_EQ(run.finish().status, 7);
}

/// Leaves one thread in `wait`, and another about to run.
void stop_beside(Process& run) {
  run.is_done = [&] { return run.stream(outside::standard_output) == "ready\n"; };
  ASSERT_EQ(run.advance(), State::ready);
  ASSERT_FALSE(run.kernel().wants_preemption());
}

std::vector<std::string> beside(const std::string& wait) {
  return python(fmt::format(R"(
signal.pthread_sigmask(signal.SIG_BLOCK, [15])
_thread.start_new_thread(lambda: {}, ())
time.sleep(1); os.write(1, b"ready\n")
)",
                            wait));
}

TEST(Threads, OneThatComputesMakesWayForASignalThatAnotherWaitsFor) {
  Process run(beside("signal.sigwait([15])"));
  stop_beside(run);

  run.kernel().signal(SIGTERM);

  EXPECT_TRUE(run.kernel().wants_preemption());
  run.crash();
  EXPECT_TRUE(run.kernel().wants_preemption());
}

TEST(Threads, OneThatComputesMakesWayOnceForAResume) {
  Process run(beside("os.read(os.pipe()[0], 1)"));
  stop_beside(run);

  ++run.outside.resumes_so_far.count;

  EXPECT_TRUE(run.kernel().wants_preemption());
  run.kernel().preempt();
  EXPECT_FALSE(run.kernel().wants_preemption());
}

}  // namespace
}  // namespace perdure::testing
