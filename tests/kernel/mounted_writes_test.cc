// A write on a mount returns its own outcome, whoever else uses the file or ends meanwhile.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "base/file.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using State = kernel::Kernel::State;
using Process = testing::Run;

/// `fd` has the file "f" open. `in_thread` and `in_child` start a function.
std::vector<std::string> python(const std::string& rest) {
  return {"/usr/bin/python3", "-Suc", R"(
import os, time, _thread, _signal as signal
def in_thread(action): _thread.start_new_thread(action, ())
def in_child(action): return os.fork() or (action(), os._exit(0))
def outcome(action):
    try: return action()
    except OSError as error: return error.strerror
fd = os.open("f", os.O_RDWR | os.O_CREAT)
)" + rest};
}

std::string content(const Process& run, const char* name = "f") {
  return read_file(run.folder.path() / name).value();
}

/// Runs it as far as it gets while no write is answered, and gives its output until then. It is
/// then saved and restored, and its writes are let through.
std::string output_while_stalled(Process& run) {
  run.outside.stalls_writes = true;
  EXPECT_EQ(run.advance(), State::blocked) << run.stream(outside::standard_error);
  run.crash();
  run.outside.stalls_writes = false;
  return run.stream(outside::standard_output);
}

/// Each puts "record" in "f", from a source that has more.
class EachWayToWrite : public ::testing::TestWithParam<const char*> {
 protected:
  static std::vector<std::string> recorder(const std::string& rest) {
    return python(fmt::format(R"(
source = os.open("/tmp/source", os.O_RDWR | os.O_CREAT); os.pwrite(source, b"record, and more", 0)
os.unlink("/tmp/source")
pipe, inlet = os.pipe(); os.write(inlet, b"record, and more")
log = os.open("f", os.O_WRONLY | os.O_APPEND)
record = lambda: {}
{})",
                              GetParam(), rest));
  }
};

INSTANTIATE_TEST_SUITE_P(MountedWrites, EachWayToWrite,
                         ::testing::Values("os.write(fd, b'record')", "os.write(log, b'record')",
                                           "os.writev(fd, [b'rec', b'ord'])",
                                           "os.pwrite(fd, b'record', 0)",
                                           "os.sendfile(fd, source, None, 6)",
                                           "os.copy_file_range(source, fd, 6)",
                                           "os.splice(pipe, fd, 6)"));

TEST_P(EachWayToWrite, HoldsUpOnlyItsOwnThreadUntilItIsAnswered) {
  Process run(recorder(R"(
in_thread(lambda: (time.sleep(1), os.mkdir("other"), print("goes on")))
print(record()))"));

  EXPECT_EQ(output_while_stalled(run), "goes on\n");

  EXPECT_EQ(run.finish(), (Outcome{0, "goes on\n6\n"}));
  EXPECT_EQ(content(run), "record");
}

TEST_P(EachWayToWrite, FailsAtOnceAndCanBeTriedAgain) {
  Process run(recorder("print(outcome(record)); time.sleep(1); print(record()); os.close(fd)"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked);

  run.outside.storage.fail_writes_with(0);
  run.lets_time_pass = true;

  EXPECT_EQ(run.finish(), (Outcome{0, "No space left on device\n6\n"}));
  EXPECT_EQ(content(run), "record");
}

TEST_P(EachWayToWrite, IsMadeOnceThoughItsSourceChangesMeanwhile) {
  Process run(recorder(R"(
in_thread(lambda: (time.sleep(1), os.ftruncate(source, 0), os.read(pipe, 99), os.close(inlet)))
print(record()))"));

  EXPECT_EQ(output_while_stalled(run), "");

  EXPECT_EQ(run.finish(), (Outcome{0, "6\n"}));
  EXPECT_EQ(content(run), "record");
}

TEST_P(EachWayToWrite, IsNeitherCutShortNorRepeatedByASignal) {
  Process run(recorder(R"(
signal.signal(signal.SIGALRM, lambda *_: print("alarm")); signal.alarm(1)
count = record(); time.sleep(1); print(count))"));

  EXPECT_EQ(output_while_stalled(run), "");

  EXPECT_EQ(run.finish(), (Outcome{0, "alarm\n6\n"}));
  EXPECT_EQ(content(run), "record");
}

TEST(MountedWrites, NoOtherReaderOfAPipeGetsWhatASpliceIsWriting) {
  Process run(python(R"(
pipe, inlet = os.pipe(); os.write(inlet, b"record, and more")
in_thread(lambda: (time.sleep(1), print(os.read(pipe, 99))))
os.splice(pipe, fd, 6); time.sleep(1))"));

  output_while_stalled(run);

  EXPECT_EQ(run.finish(), (Outcome{0, "b', and more'\n"}));
  EXPECT_EQ(content(run), "record");
}

TEST(MountedWrites, AFailedSpliceLeavesItsPipeInOrder) {
  Process run(python(R"(
pipe, inlet = os.pipe(); os.write(inlet, b"record, and more")
in_thread(lambda: (time.sleep(1), print(os.read(pipe, 99))))
outcome(lambda: os.splice(pipe, fd, 6)); time.sleep(1))"));
  run.outside.storage.fail_writes_with(ENOSPC);

  output_while_stalled(run);

  EXPECT_EQ(run.finish(), (Outcome{0, "b'record, and more'\n"}));
}

TEST(MountedWrites, TheBytesOfAKilledSpliceAreInItsFileOrInItsPipe) {
  for (const int error : {0, ENOSPC}) {
    SCOPED_TRACE(error);
    Process run(python(R"(
pipe, inlet = os.pipe(); os.write(inlet, b"record, and more")
child = in_child(lambda: os.splice(pipe, fd, 6))
time.sleep(1); os.kill(child, signal.SIGKILL); os.wait(); os.write(1, os.read(pipe, 99)))"));
    run.outside.storage.fail_writes_with(error);

    output_while_stalled(run);

    const std::string left = run.finish().output;
    EXPECT_EQ(content(run), error == 0 ? "record" : "");
    EXPECT_EQ(content(run) + left, "record, and more");
  }
}

TEST(MountedWrites, EachOfThoseWhoShareADescriptorIsToldOfItsOwnFailure) {
  Process run(python(R"(
write = lambda: os.write(1, f"{outcome(lambda: os.write(fd, b'lost'))}\n".encode())
in_child(write), in_thread(write), write(), os.wait(), time.sleep(1)
print(os.lseek(fd, 0, os.SEEK_CUR)))"));
  run.outside.storage.fail_writes_with(EDQUOT);
  run.crash_every = 41;

  EXPECT_EQ(run.finish(),
            (Outcome{0, "Disk quota exceeded\nDisk quota exceeded\nDisk quota exceeded\n0\n"}));
}

TEST(MountedWrites, AFailureInALaterPieceGivesTheCountSoFar) {
  Process run(python("print(os.write(fd, bytes(3 << 20)), os.lseek(fd, 0, os.SEEK_CUR))"));
  run.outside.stalls_writes = true;
  ASSERT_EQ(run.advance(), State::blocked);
  run.outside.stalls_writes = false;
  ASSERT_TRUE(run.outside.answer_one());

  run.outside.storage.fail_writes_with(ENOSPC);

  EXPECT_EQ(run.finish(), (Outcome{0, "1048576 1048576\n"}));
}

TEST(MountedWrites, ThoseWhoShareACursorUseItInOrderOfArrival) {
  Process run(python(R"(
for delay, action in [(4, lambda: os.write(fd, b"c")), (2, lambda: os.write(fd, b"b")),
                      (3, lambda: print(os.lseek(fd, 0, os.SEEK_CUR))),
                      (5, lambda: print(os.read(fd, 9)))]:
    in_child(lambda: (time.sleep(delay), action()))
os.write(fd, b"a"); [os.wait() for _ in range(4)])"));
  ASSERT_TRUE(replace_file(run.folder.path() / "f", "...rest"));

  EXPECT_EQ(output_while_stalled(run), "");

  EXPECT_EQ(run.finish(), (Outcome{0, "2\nb'rest'\n"}));
  EXPECT_EQ(content(run), "abcrest");
}

TEST(MountedWrites, ThoseInLineBehindAKilledWriterComeToRest) {
  for (const char* delays : {"1, 2, 3, 4", "4, 3, 2, 1", "2, 4, 1, 3"}) {
    SCOPED_TRACE(delays);
    Process run(python(fmt::format(R"(
first = in_child(lambda: os.write(fd, b"0"))
for delay in {}: in_child(lambda: (time.sleep(delay), os.write(fd, b"%d" % delay)))
time.sleep(5); os.kill(first, signal.SIGKILL); [os.wait() for _ in range(5)])",
                                   delays)));

    output_while_stalled(run);

    EXPECT_EQ(run.finish().status, 0);
    EXPECT_THAT(content(run), ::testing::StartsWith("0"));
    EXPECT_THAT(content(run), ::testing::UnorderedElementsAre('0', '1', '2', '3', '4'));
  }
}

TEST(MountedWrites, TwoBusyWritersDoNotStarveAThird) {
  Process run(python(R"(
def write(letter): [os.write(fd, letter) for _ in range(100)]
in_child(lambda: write(b"a")), in_child(lambda: write(b"b")), write(b"c"), os.wait(), os.wait())"));

  output_while_stalled(run);

  ASSERT_EQ(run.finish().status, 0);
  for (const char letter : {'a', 'b', 'c'}) {
    EXPECT_EQ(std::ranges::count(content(run), letter), 100);
    EXPECT_GE(std::ranges::count(content(run).substr(0, 30), letter), 9);
  }
}

TEST(MountedWrites, AppendsAndWritesAtOffsetsAreInFlightTogether) {
  for (const char* write : {"os.write(log, b'x')", "os.pwrite(fd, b'x', at)"}) {
    SCOPED_TRACE(write);
    Process run(python(fmt::format(R"(
log = os.open("f", os.O_WRONLY | os.O_APPEND)
for at in range(3): in_child(lambda: {})
os.wait())",
                                   write)));
    output_while_stalled(run);

    while (run.outside.answer_one()) {
    }

    EXPECT_EQ(content(run), "xxx");
  }
}

TEST(MountedWrites, NothingComesBetweenThePiecesOfOneWrite) {
  Process run(python(R"(
size = 10 << 20
for name, flags in ("cursor", 0), ("appended", os.O_APPEND), ("/tmp/private", 0):
    fd = os.open(name, os.O_RDWR | os.O_CREAT | flags)
    for letter in b"a", b"b": in_child(lambda: os.write(fd, letter * size))
    in_child(lambda: [os.write(fd, b".") for _ in range(20)])
    os.wait(), os.wait(), os.wait()
    whole = os.pread(fd, 3 * size, 0)
    print(b"a" * size in whole, b"b" * size in whole, len(whole) - 2 * size))"));

  EXPECT_EQ(run.finish(), (Outcome{0, "True True 20\nTrue True 20\nTrue True 20\n"}));
}

TEST(MountedWrites, AWriterThatIsStoppedHoldsUpOthersOnlyUntilItsAnswer) {
  Process run(python(R"(
child = in_child(lambda: print(os.write(fd, b"first")))
time.sleep(1); os.kill(child, signal.SIGSTOP); time.sleep(1)
os.write(fd, b" second"); print("goes on"); os.kill(child, signal.SIGCONT); os.wait())"));

  EXPECT_EQ(output_while_stalled(run), "");

  EXPECT_EQ(run.finish(), (Outcome{0, "goes on\n5\n"}));
  EXPECT_EQ(content(run), "first second");
}

TEST(MountedWrites, AStopDoesNotLetAnotherWriteComeBetweenThePiecesOfOne) {
  Process run(python(R"(
child = in_child(lambda: os.write(fd, bytes(3 << 20)))
time.sleep(1); os.kill(child, signal.SIGSTOP); time.sleep(1)
os.write(fd, b"next"); os.kill(child, signal.SIGCONT); os.wait())"));

  output_while_stalled(run);

  EXPECT_EQ(run.finish(), (Outcome{0, ""}));
  EXPECT_EQ(content(run).find("next"), 3 << 20);
}

TEST(MountedWrites, AStoppedWritersSecondTryDoesNotOverwriteALaterWrite) {
  Process run(python(R"(
import fcntl
fcntl.flock(fd, fcntl.LOCK_EX); os.mkdir("/other/step")
child = in_child(lambda: os.write(fd, b"first"))
time.sleep(1); os.kill(child, signal.SIGSTOP); time.sleep(1)
os.write(fd, b" second"); os.kill(child, signal.SIGCONT); os.wait())"));
  outside::Mount& mount = *run.spec.add_mounts();
  mount.set_path("/other");
  mount.set_server("storage-1");
  output_while_stalled(run);

  // As a server refuses a holder's change after a gap in its locks.
  run.outside.storage.fail_writes_with(ERESTART);
  ASSERT_TRUE(run.outside.answer_one());
  run.outside.storage.fail_writes_with(0);

  EXPECT_EQ(run.finish(), (Outcome{0, ""}));
  EXPECT_EQ(content(run), "first second");
}

TEST(MountedWrites, AProcessThatEndsAmidOneIsSeenToEndOnlyAfterIt) {
  for (const char* end : {"os._exit(3)", "os.kill(os.getpid(), signal.SIGKILL)", "os.abort()"}) {
    for (const char* notice : {"os.wait()", "os.read(pipe, 1)"}) {
      SCOPED_TRACE(fmt::format("{} {}", end, notice));
      Process run(python(fmt::format(R"(
pipe, inlet = os.pipe()
in_child(lambda: (in_thread(lambda: os.write(fd, b"first")), time.sleep(1), {}))
os.close(inlet); {}; print("ended"); os.write(fd, b" second"))",
                                     end, notice)));

      EXPECT_EQ(output_while_stalled(run), "");

      EXPECT_EQ(run.finish(), (Outcome{0, "ended\n"}));
      EXPECT_EQ(content(run), "first second");
    }
  }
}

TEST(MountedWrites, WhatAKilledThreadWasChangingComesBeforeLaterCallsToThatServerAlone) {
  for (const char* change : {"os.pwrite(fd, b'xy', 0)", "os.ftruncate(fd, 2)"}) {
    SCOPED_TRACE(change);
    Process run(python(fmt::format(R"(
child = in_child(lambda: {})
time.sleep(1); os.kill(child, signal.SIGKILL); time.sleep(1)
os.mkdir("/other/step"); print("goes on"); print(os.stat("f").st_size))",
                                   change)));
    outside::Mount& mount = *run.spec.add_mounts();
    mount.set_path("/other");
    mount.set_server("storage-1");

    EXPECT_EQ(output_while_stalled(run), "goes on\n");

    EXPECT_EQ(run.finish(), (Outcome{0, "goes on\n2\n"}));
  }
}

TEST(MountedWrites, AProgramSeesWhatAThreadOfTheOneBeforeItWasWriting) {
  Process run(python(R"(
in_thread(lambda: os.write(fd, b"record")); time.sleep(1); os.execv("/bin/cat", ["cat", "f"]))"));

  EXPECT_EQ(output_while_stalled(run), "");

  EXPECT_EQ(run.finish(), (Outcome{0, "record"}));
}

TEST(MountedWrites, AnOperatorCanKillAnImageWhoseWriteIsNeverAnswered) {
  Process run({"/bin/sh", "-c", "sh -c 'echo line > log'; echo never"});
  run.outside.stalls_writes = true;
  ASSERT_EQ(run.advance(), State::blocked);

  run.kernel().signal(SIGKILL);
  // The first leaves the image's own wait for its writes.
  ASSERT_EQ(run.advance(), State::blocked);
  run.kernel().signal(SIGKILL);

  EXPECT_EQ(run.finish(), (Outcome{128 + SIGKILL, ""}));
}

TEST(MountedWrites, TheOnlyCopyOutlastsAShellsFailedWrite) {
  for (const char* way :
       {"printf %4096s > new && mv new old", "echo lost > new && rm old", "cp old new && rm old",
        "exec 3> new; cat old >&3 && rm old", "(printf %4096s > new && exec rm old)"}) {
    SCOPED_TRACE(way);
    Process run({"/bin/sh", "-c", fmt::format("{} || echo failed; rm new; ls", way)});
    ASSERT_TRUE(replace_file(run.folder.path() / "old", "plan"));
    run.outside.storage.fail_writes_with(ENOSPC);
    run.crash_every = 29;

    EXPECT_EQ(run.finish(), (Outcome{0, "failed\nold\n"}));
    EXPECT_EQ(content(run, "old"), "plan");
  }
}

TEST(MountedWrites, SqliteConfirmsNoCommitThatFailed) {
  Process run(python(R"(
import _sqlite3 as sqlite
books = sqlite.connect("file:books?nolock=1", uri=True, isolation_level=None)
for setting in "synchronous = off", "journal_mode = memory":
    books.execute("pragma " + setting).fetchall()
books.execute("create table sales as select 0"); time.sleep(1)
try: books.execute("insert into sales select 5"); print("sold")
except sqlite.Error as error: print(error))"));
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked) << run.stream(outside::standard_error);

  run.outside.storage.fail_writes_with(ENOSPC);
  run.lets_time_pass = true;

  EXPECT_EQ(run.finish(), (Outcome{0, "database or disk is full\n"}));
}

}  // namespace
}  // namespace perdure::testing
