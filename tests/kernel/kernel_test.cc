#include <gmock/gmock.h>

#include <csignal>

#include "base/file.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using State = kernel::Kernel::State;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Process = testing::Run;

std::vector<std::string> scenario(const char* name) { return {program("scenarios"), name}; }

std::string write_program(const ScratchFolder& folder, std::string_view content) {
  const Path path = folder.path() / "program";
  replace_file(path, content, 0755).value();
  return path;
}

TEST(Start, RunsAScriptThroughItsInterpreterWithOneArgument) {
  const ScratchFolder folder;
  Process run({write_program(folder, "#! /bin/sh -e \necho $1; false; echo not reached\n"), "hi"});
  run.crash_every = 1;
  EXPECT_EQ(run.finish(), (Outcome{1, "hi\n"}));
}

TEST(Start, AMissingInterpreterEndsWith127AndNamesIt) {
  const ScratchFolder folder;
  Process run({write_program(folder, "#!/no/such/shell\n")});
  EXPECT_EQ(run.finish().status, 127);
  EXPECT_THAT(run.stream(outside::standard_error), HasSubstr("/no/such/shell: No such file"));
}

TEST(Start, AScriptWithWindowsLineEndingsSaysSo) {
  const ScratchFolder folder;
  Process run({write_program(folder, "#!/bin/sh\r\necho hi\r\n")});
  EXPECT_EQ(run.finish().status, 127);
  EXPECT_THAT(run.stream(outside::standard_error), HasSubstr("carriage return"));
}

TEST(Start, AScriptWithAByteOrderMarkSaysSo) {
  const ScratchFolder folder;
  Process run({write_program(folder, "\xEF\xBB\xBF#!/bin/sh\n")});
  EXPECT_EQ(run.finish().status, 126);
  EXPECT_THAT(run.stream(outside::standard_error), HasSubstr("byte-order mark"));
}

TEST(Start, AFileThatIsNoProgramEndsWith126) {
  const ScratchFolder folder;
  Process run({write_program(folder, "NAME : depot\n")});
  EXPECT_EQ(run.finish().status, 126);
  EXPECT_THAT(run.kernel().ending().reason, HasSubstr("cannot run"));
}

TEST(Start, AProgramThatCannotFitNamesTheMemoryLimit) {
  Process run({program("hello")});
  run.spec.set_memory_bytes_max(16 << 10);
  EXPECT_EQ(run.finish().status, 126);
  EXPECT_THAT(run.stream(outside::standard_error), HasSubstr("--memory"));
}

TEST(Ending, AFaultEndsTheProgramAndGivesItsAddress) {
  Process run(scenario("fault"));
  EXPECT_EQ(run.finish().status, 128 + SIGSEGV);
  EXPECT_EQ(run.kernel().ending().reason, "SIGSEGV at 0x10");
}

TEST(Ending, AbortEndsTheProgram) {
  Process run(scenario("abort"));
  EXPECT_EQ(run.finish().status, 128 + SIGABRT);
}

TEST(Ending, AKillOnTheHostIsALossAndNotAnEnding) {
  Process run(scenario("pause"));
  ASSERT_EQ(run.advance(), State::blocked);
  ::kill(run.kernel().host_pid(), SIGKILL);
  run.await_stop();
  EXPECT_EQ(run.kernel().state(), State::lost);
}

TEST(Limits, AnUnsupportedCallFailsAndIsReportedOnceByName) {
  Process run(scenario("unsupported"));
  EXPECT_EQ(run.finish(), (Outcome{0, "ENOSYS ENOSYS\n"}));
  EXPECT_THAT(run.outside.reports, ElementsAre("unsupported system call io_uring_setup"));
}

TEST(Limits, AllocationStopsAtTheMemoryLimit) {
  Process run(scenario("allocate"));
  run.spec.set_memory_bytes_max(64 << 20);
  EXPECT_EQ(run.finish(), (Outcome{0, "3 blocks of 16 MiB\n"}));
}

TEST(Limits, OpenFoldersAndMadeUpFilesHoldNoMoreThanTheMemoryLimit) {
  for (const char* kind : {"folder", "text"}) {
    const auto run_with = [&](std::size_t crash_every) {
      Process run({"/usr/bin/python3", "-Sc", R"(
import errno, mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
os.mkdir("/tmp/many")
for number in range(256):
    os.mkdir(f"/tmp/many/{number:0250}")
regions = [mmap.mmap(-1, 1, mmap.MAP_PRIVATE, 1 + 2 * (number % 2)) for number in range(1500)]
def hold():
    if sys.argv[1] == "folder":
        listing = os.scandir("/tmp/many")
        next(listing)
        return listing
    text = open("/proc/self/maps", "rb", 0)
    text.read(1)
    return text
held = []
try:
    while len(held) < 4000:
        held.append(hold())
except OSError as error:
    print(errno.errorcode[error.errno], len(held))
del held[:2]
hold()
)",
                   kind});
      run.spec.set_memory_bytes_max(64 << 20);
      run.crash_every = crash_every;
      return run.finish();
    };

    const Outcome outcome = run_with(0);

    EXPECT_EQ(outcome.status, 0) << kind;
    EXPECT_THAT(outcome.output, ::testing::StartsWith("ENOMEM ")) << kind;
    EXPECT_EQ(run_with(1501), outcome) << kind;
  }
}

TEST(Limits, MemoryThatIsNotTouchedDoesNotCount) {
  Process run(scenario("reserve"));
  run.spec.set_memory_bytes_max(64 << 20);
  EXPECT_EQ(run.finish(), (Outcome{0, "100 blocks, 100 threads, a fork and a file\n"}));
}

constexpr const char* mapping_tools = R"(
import ctypes, mmap, os
libc = ctypes.CDLL(None, use_errno=True)
def call(name, *numbers):
    function = getattr(libc, name)
    function.restype = ctypes.c_long
    return function(*map(ctypes.c_long, numbers))
NORESERVE, HUGE, NOT_HUGE = 0x4000, 14, 15
def reserve(size, rights=3, flags=NORESERVE):
    return call("mmap", 0, size, rights, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | flags, -1, 0)
def is_sparse(*advice):
    start = reserve(8 << 20)
    for one in advice: call("madvise", start, 8 << 20, one)
    ctypes.memset(start + (4 << 20), 1, 1)
    pages = ctypes.create_string_buffer(2048)
    call("mincore", start, 8 << 20, ctypes.addressof(pages))
    return sum(pages.raw) == 1
)";

Outcome outcome_under_a_limit(const std::string& script) {
  Process run({"/usr/bin/python3", "-Sc", mapping_tools + script});
  run.spec.set_memory_bytes_max(256 << 20);
  return run.finish();
}

TEST(Limits, AnUnreservedRangeMayBeOpenedAndGrownPastTheMemoryLimit) {
  EXPECT_EQ(outcome_under_a_limit(R"(
for flags in NORESERVE, 0:
    print(call("mprotect", reserve(1 << 30, 0, flags), 1 << 30, 3) == 0,
          call("mremap", reserve(4096, 3, flags), 4096, 1 << 30, 1) != -1)
)"),
            (Outcome{0, "True True\nFalse False\n"}));
}

TEST(Limits, AThreadsLargeAllocationFailsAtTheMemoryLimit) {
  EXPECT_EQ(outcome_under_a_limit(R"(
import threading
def fill():
    count = 0
    while count < 5 and (start := call("malloc", 55 << 20)):
        ctypes.memset(start, 1, 55 << 20)
        count += 1
    print(count)
threading.Thread(target=fill).start()
)"),
            (Outcome{0, "4\n"}));
}

TEST(Limits, HugePagesAreNotUsedOnceWithdrawnOrBesideALargeParent) {
  EXPECT_EQ(outcome_under_a_limit(R"(
print(is_sparse(HUGE, NOT_HUGE), flush=True)
reserve(70 << 20)
if os.fork() == 0:
    # A host may use huge pages unasked.
    os._exit(print(is_sparse(HUGE) or not is_sparse(), flush=True) or 0)
os.wait()
)"),
            (Outcome{0, "True\nTrue\n"}));
}

TEST(Limits, PipesRunOutBeforeTheNodesMemoryDoes) {
  Process run(scenario("pipes"));
  EXPECT_EQ(run.finish(), (Outcome{0, "4096 pipes, then ENFILE\n"}));
}

TEST(Limits, AWritableSharedMappingOfAMountedFileIsRefusedByName) {
  Process run(scenario("share-mounted"));
  EXPECT_EQ(run.finish(), (Outcome{0, "ENODEV\n"}));
  EXPECT_THAT(run.outside.reports, ElementsAre(HasSubstr("MAP_SHARED")));
}

TEST(Instructions, CpuidAndRdtscNeverReachTheCpuWhereverTheyAre) {
  for (const char* linking : {"instructions", "instructions_dynamic"}) {
    for (const auto& [code, crash_every] :
         {std::pair{"generated", 0}, {"patched", 0}, {"patched", 397}}) {
      Process run({program(linking), code});
      run.crash_every = crash_every;
      EXPECT_EQ(run.finish(), (Outcome{0, "0\n"})) << linking << ", " << code;
    }
  }
}

TEST(Signals, OneFromOutsideSurvivesACrashAndReachesItsHandler) {
  Process run(scenario("pause"));
  ASSERT_EQ(run.advance(), State::blocked);
  run.kernel().signal(SIGTERM);
  run.crash();
  EXPECT_EQ(run.finish(), (Outcome{0, "caught 15\n"}));
}

TEST(Signals, SigkillEndsABlockedProgram) {
  Process run(scenario("pause"));
  ASSERT_EQ(run.advance(), State::blocked);
  run.kernel().signal(SIGKILL);
  EXPECT_EQ(run.finish().status, 128 + SIGKILL);
}

TEST(Preemption, AnAlarmReachesAComputeLoop) {
  Process run(scenario("spin-for-alarm"));
  run.preempts = true;
  run.crash_every = 1;
  EXPECT_EQ(run.finish(), (Outcome{0, "caught 14\n"}));
}

TEST(Preemption, ASpinningThreadLetsAnotherRun) {
  Process run(scenario("spin-for-thread"));
  run.preempts = true;
  run.crash_every = 1;
  EXPECT_EQ(run.finish(), (Outcome{0, "released\n"}));
}

TEST(Preemption, InputReachesItsReaderWhileAnotherThreadComputes) {
  for (const std::size_t crash_every : {0, 1}) {
    Process run(scenario("spin-for-input"));
    run.spec.set_has_input(true);
    run.outside.input = {"word"};
    run.preempts = true;
    run.crash_every = crash_every;
    EXPECT_EQ(run.finish(), (Outcome{0, "read 4\n"}));
  }
}

TEST(Turns, AThreadThatHoldsALockAtEveryTrapStarvesNobody) {
  Process run(scenario("contend"));
  EXPECT_EQ(run.finish(), (Outcome{0, "got the lock\n"}));
}

TEST(Resume, WakesCollectAndMovesEveryClockButTheMonotonic) {
  Process run(scenario("await-resume"));
  ASSERT_EQ(run.advance(), State::blocked);
  run.crash();
  run.outside.resumes_so_far = {1, 60s};
  EXPECT_EQ(run.finish(),
            (Outcome{0, "resumes 1, away 60, readable 1, monotonic +0, boot +60, wall +60\n"}));
}

class Calls : public ::testing::TestWithParam<std::size_t> {};

TEST_P(Calls, KeepThePromisesOfTheHeader) {
  Process run({program("calls")});
  run.crash_every = GetParam();
  EXPECT_EQ(run.finish(), (Outcome{0, "done\n"}));
  EXPECT_EQ(run.stream("plans"), "firstsecond");
  EXPECT_EQ(read_file(run.folder.path() / "made").value(), "through a handle");
  EXPECT_EQ(run.outside.calls_remembered(), 0);
}

INSTANTIATE_TEST_SUITE_P(CrashingEvery, Calls, ::testing::Values(0, 1));

TEST(OutdatedTimeouts, AreNotReported) {
  for (const char* way : {"collect", "finish"}) {
    Process run({program("outdated_timeouts"), way});
    run.outside.outdated_timeouts = 2;
    EXPECT_EQ(run.finish(), (Outcome{0, "2\n"})) << way;
  }
}

TEST(Overload, RefusesCallsWithNoEffectUntilResultsAreCollected) {
  Process run(scenario("flood"));
  EXPECT_EQ(run.finish(), (Outcome{0, "started 4096, then EAGAIN, collected 4096\n"}));
  EXPECT_EQ(run.outside.echoes, 4096);
}

TEST(Overload, StartsAsMuchOfALargeBatchAsFits) {
  Process run(scenario("large-batch"));
  EXPECT_EQ(run.finish(), (Outcome{0, "started 4096\n"}));
}

TEST(Library, FailsWithEnosysOutsidePerdure) {
  EXPECT_EQ(run_natively(scenario("attach")), (Outcome{0, "ENOSYS\n"}));
}

}  // namespace
}  // namespace perdure::testing
