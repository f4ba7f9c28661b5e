// Writes on a mount that return before their answers, and reads that are fetched ahead.

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <csignal>
#include <fstream>

#include "base/file.h"
#include "kernel/bytes.h"
#include "outside/network.h"
#include "perdure/abi.h"
#include "perdure/ops.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using State = kernel::Kernel::State;

/// `fd` has the file "f" open. `burst` writes it 1,000 numbered lines of 8 bytes.
struct Process : Run {
  explicit Process(const std::string& rest)
      : Run({"/usr/bin/python3", "-Suc", R"(
import os, time, _thread, _signal as signal
def in_thread(action): _thread.start_new_thread(action, ())
def burst(count=1000):
    for number in range(count): assert os.write(fd, b"%7d\n" % number) == 8
fd = os.open("f", os.O_RDWR | os.O_CREAT)
)" + rest}) {
    outside.storage.promised_bytes = 4 << 20;
  }

  [[nodiscard]] std::string content() const { return read_file(folder.path() / "f").value(); }
  [[nodiscard]] std::string output() { return stream(outside::standard_output); }
  [[nodiscard]] int calls(std::uint32_t code) { return outside.storage.counts[code]; }
  void put(char byte) const { std::ofstream(folder.path() / "f") << std::string(1 << 20, byte); }

  /// Runs it until the server has answered so many calls of that kind.
  void run_through(std::uint32_t code, int count) {
    is_done = [&] { return calls(code) >= count; };
    ASSERT_EQ(advance(), State::ready) << stream(outside::standard_error);
    is_done = nullptr;
  }
  /// Lets it get its promise, and then as far as it can with no further write answered.
  void stall_after_promise() {
    run_through(PERDURE_OP_WRITE, 8);
    outside.stalls_writes = true;
    ASSERT_EQ(advance(), State::blocked);
    crash();
    outside.stalls_writes = false;
  }
};

std::string lines(int count) {
  std::string all;
  for (int number = 0; number < count; ++number) all += fmt::format("{:7}\n", number);
  return all;
}

TEST(EarlyWrites, ABurstTakesFewCallsAndLandsOnceThroughCrashes) {
  Process run("burst(); print(os.lseek(fd, 0, os.SEEK_CUR), os.fstat(fd).st_size)");
  run.crash_every = 331;
  EXPECT_EQ(run.finish(), (Outcome{0, "8000 8000\n"}));
  EXPECT_EQ(run.content(), lines(1000));
  EXPECT_LT(run.calls(PERDURE_OP_WRITE), 300);
}

TEST(EarlyWrites, NoneGoesPastWhatItsServerHasPromised) {
  Process run("burst()");
  run.outside.storage.promised_bytes = 800;
  EXPECT_EQ(run.finish().status, 0);
  EXPECT_EQ(run.content(), lines(1000));
  EXPECT_GE(run.calls(PERDURE_OP_WRITE), 8 + 10);
}

TEST(EarlyWrites, ABurstGoesOnWhileItsWriterComputesAndReads) {
  Process run(R"(
other = os.open("other", os.O_RDONLY | os.O_CREAT)
for _ in range(20):
    burst(1)
    until = time.monotonic() + 0.01
    while time.monotonic() < until: pass
    os.read(other, 1))");
  run.run_through(PERDURE_OP_READ, 10);
  run.outside.storage.fail_writes_with(ESTALE);

  // Only a write that has returned early fails in this way.
  EXPECT_EQ(run.finish().status, 128 + SIGKILL);
  EXPECT_EQ(run.content().size(), lines(10).size());
}

class NoEarlyWrites : public ::testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(
    EarlyWrites, NoEarlyWrites,
    ::testing::Values("import fcntl; fcntl.flock(fd, fcntl.LOCK_EX); burst(50)",
                      "fd = os.open('f', os.O_WRONLY | os.O_APPEND); burst(50)",
                      "fd = os.open('f', os.O_WRONLY | os.O_DSYNC); burst(50)",
                      "for _ in range(50): burst(1); time.sleep(0.01)",
                      "for _ in range(10): burst(5); print()",
                      "note = os.open('/tmp/note', os.O_WRONLY | os.O_CREAT)\n"
                      "for _ in range(50): burst(1); os.write(note, b'x')",
                      "import mmap; note = os.open('/tmp/note', os.O_RDWR | os.O_CREAT)\n"
                      "os.ftruncate(note, 1); view = mmap.mmap(note, 1); burst(50)"));

TEST_P(NoEarlyWrites, EachWriteIsACall) {
  Process run(GetParam());
  EXPECT_EQ(run.finish().status, 0);
  EXPECT_EQ(run.calls(PERDURE_OP_WRITE) + run.calls(PERDURE_OP_APPEND), 50);
}

TEST(EarlyWrites, ALeaseIsRenewedMeanwhileButNotReleased) {
  Process run(fmt::format(R"(
import ctypes, struct
syscall, buffer = ctypes.CDLL(None).syscall, ctypes.create_string_buffer
root = syscall({}, b"storage-0")
burst()
syscall({}, buffer(64))
for code in {}, {}:
    syscall({}, buffer(struct.pack("4i", root, code, 0, 1), 1024), buffer(1024), buffer(1024), 1024))",
                          +PERDURE_SYS_ATTACH, +PERDURE_SYS_GET_STATUS, +PERDURE_OP_LEASE_RENEW,
                          +PERDURE_OP_LEASE_RELEASE, +PERDURE_SYS_CALL));

  run.stall_after_promise();

  EXPECT_EQ(run.calls(PERDURE_OP_LEASE_RENEW), 1);
  EXPECT_EQ(run.calls(PERDURE_OP_LEASE_RELEASE), 0);
}

/// Each tells the outside that a burst has ended: by output, or by making "told".
class EachWayToTell : public ::testing::TestWithParam<const char*> {
 protected:
  [[nodiscard]] bool has_told() {
    return run_.output() == "told\n" || read_file(run_.folder.path() / "told") == "x" ||
           is_directory(run_.folder.path() / "told");
  }
  Process run_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(
    EarlyWrites, EachWayToTell,
    ::testing::Values(
        "burst(); print('told')", "burst(); os.mkdir('told')",
        "told = os.open('told', os.O_WRONLY | os.O_CREAT); burst(); os.write(told, b'x')",
        "done = _thread.allocate_lock(); done.acquire()\n"
        "in_thread(lambda: (burst(), done.release(), time.sleep(1)))\n"
        "done.acquire(); print('told')",
        "pipe, inlet = os.pipe()\n"
        "if os.fork() == 0: os.splice(pipe, 1, 5); os._exit(0)\n"
        "time.sleep(1); burst(); os.write(inlet, b'told\\n'); os.wait()"));

TEST_P(EachWayToTell, WaitsUntilTheWritesAreStored) {
  run_.stall_after_promise();
  EXPECT_FALSE(has_told());

  EXPECT_EQ(run_.finish().status, 0);
  EXPECT_TRUE(has_told());
  EXPECT_EQ(run_.content(), lines(1000));
}

TEST(EarlyWrites, ABrokenPromiseEndsTheProgramBeforeItCanActOnIt) {
  Process run("try: burst()\nfinally: print('told'); os.rename('f', 'whole')");
  run.stall_after_promise();
  run.outside.storage.fail_writes_with(ESTALE);

  EXPECT_EQ(run.finish(), (Outcome{128 + SIGKILL, ""}));
  EXPECT_THAT(run.kernel().ending().reason,
              ::testing::HasSubstr("a write to a mount failed: Stale"));
  EXPECT_EQ(run.content(), lines(8));
}

TEST(EarlyWrites, LeftoversTellOfNoWriteThatIsNotStored) {
  Process run(
      "note = os.open('/tmp/note', os.O_WRONLY | os.O_CREAT); os.write(note, b'begun')\n"
      "burst(); os.write(note, b' and done')");
  run.stall_after_promise();
  run.outside.storage.fail_writes_with(ESTALE);

  EXPECT_EQ(run.finish().status, 128 + SIGKILL);
  EXPECT_THAT(run.stream(outside::leftovers), ::testing::HasSubstr(std::string("begun\0", 6)));
}

TEST(EarlyWrites, PrivateFilesThatCannotRunAheadOfABurstDoNotEndIt) {
  Process run(R"(
import mmap
closed = os.open('/tmp/closed', os.O_RDWR | os.O_CREAT); os.ftruncate(closed, 1)
mmap.mmap(closed, 1).close(); os.close(closed)
note = os.open('/tmp', os.O_RDWR | os.O_TMPFILE); os.ftruncate(note, 1); view = mmap.mmap(note, 1)
for _ in range(1000): burst(1); os.write(note, b'x'))");
  EXPECT_EQ(run.finish().status, 0);
  EXPECT_LT(run.calls(PERDURE_OP_WRITE), 300);
}

TEST(EarlyWrites, NoneStartsBesideAMappingWhoseDescriptorIsClosed) {
  Process run(R"(
import ctypes
note = os.open('/tmp/note', os.O_RDWR | os.O_CREAT); os.ftruncate(note, 1)
assert ctypes.CDLL(None).mmap(None, 1, 3, 1, note, ctypes.c_long(0)) != -1
os.close(note); burst(50))");
  run.crash_every = 331;
  EXPECT_EQ(run.finish().status, 0);
  EXPECT_EQ(run.calls(PERDURE_OP_WRITE), 50);
}

TEST(EarlyWrites, TheyAreStoredThoughTheProgramDiesAtOnce) {
  Process run("import ctypes; burst(); ctypes.string_at(1)");
  EXPECT_EQ(run.finish().status, 128 + SIGSEGV);
  EXPECT_EQ(run.content(), lines(1000));
}

TEST(EarlyWrites, APeerDoesNotSeeThatDeathBeforeTheyAreStored) {
  Process run(
      "import ctypes, _socket; line = _socket.socket(); line.connect(('127.0.0.1', 9))\n"
      "burst(); ctypes.string_at(1)");
  std::size_t stored_at_close = 0;
  run.outside.network = [&](const calls::Operation& operation) {
    if (operation.code() == outside::network_close) stored_at_close = run.content().size();
    calls::Outcome outcome;
    outcome.add_strings(kernel::to_bytes(sockaddr_in{.sin_family = AF_INET}));
    outcome.add_strings();
    return outcome;
  };
  run.stall_after_promise();

  EXPECT_EQ(run.finish().status, 128 + SIGSEGV);
  EXPECT_EQ(stored_at_close, lines(1000).size());
}

TEST(EarlyWrites, AReadThroughAnotherHandleSeesThem) {
  Process run("other = os.open('f', os.O_RDONLY); burst(); print(os.pread(other, 9, 7992))");
  run.stall_after_promise();
  EXPECT_EQ(run.finish(), (Outcome{0, "b'    999\\n'\n"}));
}

TEST(ReadAhead, ASequentialReaderTakesFewCallsThroughCrashes) {
  Process run("burst(); os.lseek(fd, 0, 0)\nwhile line := os.read(fd, 7): os.write(1, line)");
  run.crash_every = 331;
  EXPECT_EQ(run.finish(), (Outcome{0, lines(1000)}));
  EXPECT_LT(run.calls(PERDURE_OP_READ), 20);
}

TEST(ReadAhead, AWriteThatStaysInTheImageDoesNotEndIt) {
  Process run(
      "null = os.open('/dev/null', os.O_WRONLY)\n"
      "while piece := os.read(fd, 4096): os.write(null, piece)");
  run.put('o');
  EXPECT_EQ(run.finish().status, 0);
  EXPECT_LT(run.calls(PERDURE_OP_READ), 20);
}

/// After each, the program may know that the file has changed.
class EachWayToHear : public ::testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(ReadAhead, EachWayToHear,
                         ::testing::Values("os.path.exists('flag')", "os.read(0, 1)",
                                           "time.sleep(1)", "time.sleep(0.001)", "time.time()",
                                           "os.pread(other, 1, 0)", "os.pwrite(other, b'n', 0)"));

TEST_P(EachWayToHear, DropsWhatWasFetchedAhead) {
  Process run(
      fmt::format("other = os.open('f', os.O_RDWR)\nfor _ in range(5): os.read(fd, 1)\n{}\n"
                  "print(os.read(fd, 1))",
                  GetParam()));
  run.put('o');
  run.run_through(PERDURE_OP_READ, 4);
  run.put('n');
  EXPECT_EQ(run.finish(), (Outcome{0, "b'n'\n"}));
}

TEST(ReadAhead, SoDoesAWriteThroughAnotherServerOfTheSameFolder) {
  Process run(
      "other = os.open('/twin/f', os.O_RDWR)\nfor _ in range(5): os.read(fd, 1)\n"
      "os.pwrite(other, b'n', 5); print(os.read(fd, 1))");
  outside::Mount& twin = *run.spec.add_mounts();
  twin.set_path("/twin");
  twin.set_server("storage-1");
  run.put('o');
  EXPECT_EQ(run.finish(), (Outcome{0, "b'n'\n"}));
}

// Whoever has changed "f" may since have found that "flag" was not yet written.
TEST(ReadAhead, SoDoesAWriteToAnotherFile) {
  Process run(
      "flag = os.open('flag', os.O_RDWR | os.O_CREAT)\nfor _ in range(5): os.read(fd, 1)\n"
      "os.write(flag, b'x'); print(os.read(fd, 1))");
  run.put('o');
  run.run_through(PERDURE_OP_READ, 4);
  run.put('n');
  EXPECT_EQ(run.finish(), (Outcome{0, "b'n'\n"}));
}

TEST(ReadAhead, SoDoesAnOperatorsSignal) {
  Process run(
      "signal.signal(signal.SIGUSR1, lambda *_: print(os.read(fd, 1)))\n"
      "for _ in range(5): os.read(fd, 1)");
  run.put('o');
  run.run_through(PERDURE_OP_READ, 4);
  run.put('n');
  run.kernel().signal(SIGUSR1);
  EXPECT_EQ(run.finish(), (Outcome{0, "b'n'\n"}));
}

TEST(ReadAhead, SoDoesAnOutageThatItsClockHides) {
  Process run("for _ in range(5): os.read(fd, 1)\nprint(os.read(fd, 1))");
  run.put('o');
  run.run_through(PERDURE_OP_READ, 4);
  run.put('n');
  run.outside.hidden += 1s;
  EXPECT_EQ(run.finish(), (Outcome{0, "b'n'\n"}));
}

}  // namespace
}  // namespace perdure::testing
