// Under the emulation of release 0.2.0 a write on a mount returns before it is answered. Who waits
// for it and who hears if it fails must stay as they were, or that release's logs would not replay.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sysexits.h>

#include <csignal>

#include "base/file.h"
#include "perdure/abi.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using State = kernel::Kernel::State;

struct Process : testing::Run {
  explicit Process(const std::vector<std::string>& command) : Run(command) {
    emulation = perdure::outside::Emulation(3);
  }
};

/// `$bulk` prints a full buffer, which does not wait for its answer as a line would.
std::vector<std::string> shell(const std::string& script) {
  return {"/bin/sh", "-c", "export bulk='printf %4096s'; " + script};
}

/// It has written to `fd`, and can tell whether `fails(action, arguments...)`.
std::vector<std::string> after_a_write(const std::string& rest) {
  return {"/usr/bin/python3", "-Suc", R"(
import ctypes, os, _thread, time
def fails(action, *arguments):
    try: return action(*arguments) == -1
    except OSError: return True
fd, other = os.open("f", os.O_WRONLY | os.O_CREAT), os.open("f", os.O_WRONLY)
os.write(fd, b"lost")
)" + rest};
}

TEST(WriteBehind, NothingConfirmsOneThatWasLost) {
  const std::vector<std::string> ways{
      "if os.fork() == 0: os._exit(fails(os.close, fd))\nos.wait(); print(fails(os.fsync, fd))",
      "fails(os.close, os.dup(fd)); print(fails(os.close, fd))",
      R"(done = []; _thread.start_new_thread(lambda: done.append(fails(os.fsync, fd)), ())
while not done: time.sleep(0.01)
print(fails(os.fsync, fd)))",
      "print(fails(os.fsync, other))",
      "print(fails(os.close, other))",
      "print(fails(ctypes.CDLL(None).syncfs, fd))",
      "fails(os.fsync, fd); print(fails(os.fsync, fd))",
      "os.stat('.'); assert fails(os.write, fd, b'more'); print(fails(os.fsync, fd))",
      "print(fails(os.rename, 'f', 'g'))",
      "print(fails(os.link, 'f', 'g'))"};
  for (const auto& way : ways) {
    SCOPED_TRACE(way);
    Process run(after_a_write(way));
    run.outside.storage.fail_writes_with(ENOSPC);
    run.crash_every = 41;

    EXPECT_EQ(run.finish().output, "True\n") << run.stream(outside::standard_error);
  }
}

TEST(WriteBehind, AFileIsSoundAgainOnceItsAuthorHasBeenToldAndWritesOn) {
  Process run(
      after_a_write("print(fails(os.fsync, fd)); time.sleep(1)\n"
                    "os.pwrite(fd, b'kept', 0); os.fsync(fd); os.rename('f', 'g')"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked);

  run.outside.storage.fail_writes_with(0);
  run.lets_time_pass = true;

  EXPECT_EQ(run.finish(), (Outcome{0, "True\n"})) << run.stream(outside::standard_error);
  EXPECT_EQ(read_file(run.folder.path() / "g").value(), "kept");
}

TEST(WriteBehind, NoFolderIsSpoiledByARemovedFileThatHadItsNumber) {
  Process run(after_a_write(R"(
os.unlink("f"), fails(os.fsync, fd), fails(os.close, other), fails(os.close, fd)
for name in "abcdefgh": os.mkdir(name), os.rename(name, name * 2)
)"));
  run.outside.storage.fail_writes_with(ENOSPC);

  EXPECT_EQ(run.finish().status, 0) << run.stream(outside::standard_error);
}

TEST(WriteBehind, NorIsANewFileWhoeverRemovedTheOldOneOrMadeTheNew) {
  for (const bool host_makes : {false, true}) {
    SCOPED_TRACE(host_makes);
    Process run(after_a_write(std::string(host_makes ? "os.unlink('f')" : "") + R"(
fails(os.fsync, fd), fails(os.close, other), fails(os.close, fd), os.stat("."), time.sleep(1)
for name in "abcdefgh": os.close(os.open(name, os.O_CREAT)), os.rename(name, name * 2)
)"));
    run.outside.storage.fail_writes_with(ENOSPC);
    run.lets_time_pass = false;
    ASSERT_EQ(run.advance(), State::blocked);

    std::filesystem::remove(run.folder.path() / "f");
    for (const char name : std::string_view(host_makes ? "abcdefgh" : "")) {
      ASSERT_TRUE(open_file(run.folder.path() / std::string(1, name), O_WRONLY | O_CREAT));
    }
    run.lets_time_pass = true;

    EXPECT_EQ(run.finish().status, 0) << run.stream(outside::standard_error);
  }
}

TEST(WriteBehind, AChildThatWasNotToldOfALostWriteFails) {
  Process run(shell("sh -c '$bulk' > new; echo $?"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.crash_every = 3;

  EXPECT_EQ(run.finish(), (Outcome{EX_IOERR, "74\n"}));
}

TEST(WriteBehind, TheOnlyCopyOutlastsAShellsLostWrite) {
  const std::vector<std::string> ways{
      "$bulk > new && mv new old",          "$bulk > new && rm old",
      "$bulk > new && cp new old",          "$bulk > new && truncate -s 1 old",
      "$bulk > new && { rm old; rm old; }", "$bulk > new && cat new && rm new old",
      "exec 3> new; $bulk >&3 && rm old",   "{ $bulk && rm old; } > new",
      "($bulk > new && exec rm old old)",   "(exec 3> new; $bulk >&3 && exec rm old old)"};
  for (const auto& way : ways) {
    SCOPED_TRACE(way);
    Process run(shell(fmt::format("{} || echo refused; rm new; ls", way)));
    ASSERT_TRUE(replace_file(run.folder.path() / "old", "plan"));
    run.outside.storage.fail_writes_with(ENOSPC);
    run.crash_every = 29;

    EXPECT_EQ(run.finish(), (Outcome{EX_IOERR, "refused\nold\n"}));
    EXPECT_EQ(read_file(run.folder.path() / "old").value(), "plan");
  }
}

TEST(WriteBehind, AShellsLineFailsAtOnceAndHoldsUpNothing) {
  const std::vector<std::string> ways{"echo lost > new && rm old", "{ echo lost && rm old; } > new",
                                      "exec 3>> new; echo lost >&3 && rm old",
                                      "(echo lost > new && exec rm old old)"};
  for (const auto& way : ways) {
    SCOPED_TRACE(way);
    Process run(shell(fmt::format("{} || echo failed; ls; rm old; mv new kept; ls", way)));
    ASSERT_TRUE(replace_file(run.folder.path() / "old", "plan"));
    run.outside.storage.fail_writes_with(ENOSPC);
    run.crash_every = 7;

    EXPECT_EQ(run.finish(), (Outcome{0, "failed\nnew\nold\nkept\n"}));
  }
}

TEST(WriteBehind, ALineThatFailedLeavesNoHole) {
  Process run(shell("{ echo lost; sleep 1; echo kept; } > new"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked);

  run.outside.storage.fail_writes_with(0);
  run.lets_time_pass = true;

  EXPECT_EQ(run.finish().status, 0);
  EXPECT_EQ(read_file(run.folder.path() / "new").value(), "kept\n");
}

TEST(WriteBehind, SqliteConfirmsNoCommitThatWasLost) {
  for (const auto& [mode, options] :
       {std::pair("wal", ""), {"memory", ""}, {"wal", "vfs=unix-none"}, {"memory", "nolock=1"}}) {
    SCOPED_TRACE(fmt::format("{} {}", mode, options));
    Process run({"/usr/bin/python3", "-Suc",
                 fmt::format(R"(
import _sqlite3 as sqlite, time
books = sqlite.connect("file:books?{}", uri=True, isolation_level=None)
for setting in "locking_mode = exclusive", "synchronous = off", "journal_mode = {}":
    books.execute("pragma " + setting).fetchall()
books.execute("create table sales as select 0"); time.sleep(1)
try: books.execute("insert into sales select 5"); print("sold")
except sqlite.Error as error: print(error)
)",
                             options, mode)});
    run.lets_time_pass = false;
    ASSERT_EQ(run.advance(), State::blocked) << run.stream(outside::standard_error);

    // The rest of the commit is under way before any write is refused.
    run.outside.stalls_writes = true;
    run.outside.storage.fail_writes_with(ENOSPC);
    run.lets_time_pass = true;
    ASSERT_EQ(run.advance(), State::blocked);
    EXPECT_EQ(run.stream(outside::standard_output), "");
    run.outside.stalls_writes = false;
    run.crash();

    EXPECT_EQ(run.finish(), (Outcome{0, "database or disk is full\n"}));
  }
}

TEST(WriteBehind, TheOnlyCopyOutlastsAShortLostWriteToAFileThatIsOpen) {
  Process run(after_a_write(R"(
def child_removes():
    if os.fork() == 0: os._exit(fails(os.unlink, "old"))
    return os.wait()[1] == 0
print(child_removes(), fails(os.write, fd, b"more"), child_removes()))"));
  ASSERT_TRUE(replace_file(run.folder.path() / "old", "plan"));
  run.outside.storage.fail_writes_with(ENOSPC);

  EXPECT_EQ(run.finish(), (Outcome{EX_IOERR, "False True True\n"}));
}

TEST(WriteBehind, NorIsItOverwrittenInPlace) {
  Process run({"/usr/bin/python3", "-Suc", R"(
import os
old, copy = os.open("old", os.O_RDWR), os.open("copy", os.O_WRONLY | os.O_CREAT)
os.write(copy, os.read(old, 100))
try: os.pwrite(old, b"next", 0)
except OSError as error: print(error.strerror)
)"});
  ASSERT_TRUE(replace_file(run.folder.path() / "old", "plan"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.crash_every = 41;

  EXPECT_EQ(run.finish(), (Outcome{EX_IOERR, "No space left on device\n"}));
}

TEST(WriteBehind, NorByABufferedWriterThatTriesAgainAsItCloses) {
  Process run({"/usr/bin/python3", "-Suc", R"(
import time
def update(pause):
    with open("old", "r+") as old, open("copy", "w") as copy:
        try:
            copy.write(old.read()), copy.flush()
            old.seek(0), old.write("next"), old.flush()
        finally: time.sleep(pause)
try: update(1)
except OSError: print(open("old").read())
update(0)
)"});
  ASSERT_TRUE(replace_file(run.folder.path() / "old", "plan"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.crash_every = 97;
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked);

  run.outside.storage.fail_writes_with(0);
  run.lets_time_pass = true;

  EXPECT_EQ(run.finish(), (Outcome{0, "plan\n"})) << run.stream(outside::standard_error);
  EXPECT_EQ(read_file(run.folder.path() / "old").value(), "next");
}

TEST(WriteBehind, ButALoopThatKeepsTryingGetsThrough) {
  Process run(after_a_write(R"(
old = os.open("old", os.O_WRONLY)
print(sum(fails(os.pwrite, old, b"next", 0) for _ in range(9)), flush=True); time.sleep(1)
os.pwrite(old, b"next", 0))"));
  ASSERT_TRUE(replace_file(run.folder.path() / "old", "plan"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.crash_every = 7;
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked);

  run.outside.storage.fail_writes_with(0);
  run.lets_time_pass = true;

  EXPECT_EQ(run.finish(), (Outcome{EX_IOERR, "9\n"}));
  EXPECT_EQ(read_file(run.folder.path() / "old").value(), "next");
}

TEST(WriteBehind, AnAuthorMayMakeRoomOnceAnotherWriteHasWarnedIt) {
  Process run(shell("$bulk > new; echo more >> new || rm old; ls"));
  ASSERT_TRUE(replace_file(run.folder.path() / "old", "plan"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.crash_every = 29;

  EXPECT_EQ(run.finish(), (Outcome{EX_IOERR, "new\n"}));
}

TEST(WriteBehind, EveryKindOfCloseWaitsForThem) {
  const std::vector<std::vector<std::string>> ways{
      shell("$bulk > f; echo saved"), shell("exec 3> f; sh -c 'exec >&3; $bulk'; echo saved"),
      shell("exec 3> f; sh -c 'exec >&3; $bulk; kill -9 $$'; echo saved"),
      after_a_write("os.closerange(fd, fd + 2); print('saved')"),
      after_a_write("os.execv('/bin/echo', ['echo', 'saved'])")};
  for (const auto& way : ways) {
    SCOPED_TRACE(way.back());
    Process run(way);
    run.outside.stalls_writes = true;
    ASSERT_EQ(run.advance(), State::blocked);
    EXPECT_EQ(run.stream(outside::standard_output), "");

    run.crash();
    run.outside.stalls_writes = false;

    EXPECT_EQ(run.finish(), (Outcome{0, "saved\n"}));
  }
}

/// Each puts "record" in the file that `fd` has open.
const std::vector<std::string> ways_to_record{
    "os.write(fd, b'record')", "os.pwritev(fd, [b'rec', b'ord'], 0)",
    "os.sendfile(fd, source, None, 6)", "os.copy_file_range(source, fd, 6)",
    "os.splice(pipe, fd, 6)"};

std::vector<std::string> recorder(const std::string& way) {
  return {"/usr/bin/python3", "-Suc",
          fmt::format(R"(
import os, time, _thread
fd, source = os.open("f", os.O_WRONLY | os.O_CREAT), os.open("source", os.O_RDONLY)
pipe, inlet = os.pipe(); os.write(inlet, b"record, and more")
_thread.start_new_thread(lambda: (time.sleep(1), print("goes on")), ())
try: print({})
except OSError as error: print(error.strerror)
time.sleep(2)
)",
                      way)};
}

TEST(WriteBehind, AProgramThatMayCallOtherServersCannotAnnounceOneBeforeItsAnswer) {
  for (const auto& way : ways_to_record) {
    SCOPED_TRACE(way);
    Process run(recorder(way));
    ASSERT_TRUE(replace_file(run.folder.path() / "source", "record, and more"));
    run.spec.add_grants("queue-0");
    run.outside.stalls_writes = true;
    ASSERT_EQ(run.advance(), State::blocked);
    EXPECT_EQ(run.stream(outside::standard_output), "goes on\n");

    run.crash();
    run.outside.stalls_writes = false;

    EXPECT_EQ(run.finish(), (Outcome{0, "goes on\n6\n"}));
    EXPECT_EQ(read_file(run.folder.path() / "f").value(), "record");
  }
}

TEST(WriteBehind, NorOneThatHasFailedWhileItHadAHandle) {
  for (const auto& way : ways_to_record) {
    SCOPED_TRACE(way);
    Process run(
        recorder(fmt::format("__import__('ctypes').CDLL(None).syscall({}, b'storage-1'), {}",
                             static_cast<int>(PERDURE_SYS_ATTACH), way)));
    ASSERT_TRUE(replace_file(run.folder.path() / "source", "record, and more"));
    run.spec.add_grants("storage-1");
    run.outside.storage.fail_writes_with(ENOSPC);

    EXPECT_EQ(run.finish().output, "No space left on device\ngoes on\n");
  }
}

/// A child writes to one server, which never answers. Its parent then makes a folder on another.
std::string what_the_parent_does_after(const std::string& childs_next_step,
                                       const std::string& childs_first_step = "pass") {
  Process run({"/usr/bin/python3", "-Suc",
               fmt::format(R"(
import os, time, _thread
log, (_, pipe) = os.open("log", os.O_WRONLY | os.O_CREAT), os.pipe()
if os.fork() == 0:
    {}; os.write(log, b"beat"); {}; time.sleep(100)
time.sleep(1); os.mkdir("/other/step"); print("goes on", end="")
)",
                           childs_first_step, childs_next_step)});
  outside::Mount& mount = *run.spec.add_mounts();
  mount.set_path("/other");
  mount.set_server("storage-1");
  run.outside.stalls_writes = true;
  run.crash_every = 41;
  run.advance();
  return run.stream(outside::standard_output);
}

TEST(WriteBehind, AnAbsentServerHoldsUpOnlyThoseWhoMayKnowOfTheWrite) {
  EXPECT_EQ(what_the_parent_does_after("pass"), "goes on");
  EXPECT_EQ(what_the_parent_does_after("os.stat('/tmp'); os.getuid(); os.uname()"), "goes on");
  EXPECT_EQ(what_the_parent_does_after("os.write(pipe, b'written')"), "");
}

TEST(WriteBehind, TheMemoryOfLeasesTellsOfNoWrite) {
  const auto sharing = [](int flags) {
    return fmt::format("import mmap; page = mmap.mmap(-1, 1, mmap.MAP_SHARED | {})", flags);
  };
  EXPECT_EQ(what_the_parent_does_after("pass", sharing(PERDURE_MAP_LEASES)), "goes on");
  EXPECT_EQ(what_the_parent_does_after("pass", sharing(0)), "");
}

TEST(WriteBehind, AnExitWithAWriteToAnAbsentServerHoldsUpNobodyElse) {
  const std::string start_thread = "_thread.start_new_thread(time.sleep, (100,)); time.sleep(0.1)";
  EXPECT_EQ(what_the_parent_does_after("os._exit(0)"), "goes on");
  EXPECT_EQ(what_the_parent_does_after("os._exit(0)", start_thread), "goes on");
}

TEST(WriteBehind, ADeathWithAWriteToAnAbsentServerHoldsUpNobodyElse) {
  const std::string start_thread = "_thread.start_new_thread(time.sleep, (100,)); time.sleep(0.1)";
  EXPECT_EQ(what_the_parent_does_after("os.abort()"), "goes on");
  EXPECT_EQ(what_the_parent_does_after("os.kill(os.getpid(), 9)", start_thread), "goes on");
  EXPECT_EQ(what_the_parent_does_after("pass", "import _signal; _signal.setitimer(0, 0.5)"),
            "goes on");
  EXPECT_EQ(what_the_parent_does_after("os.kill(os.getpid(), 19)"), "");
}

TEST(WriteBehind, AKilledChildClosesNoPipeBeforeItsWritesAreAnswered) {
  Process run({"/usr/bin/python3", "-Suc", R"(
import os, time, _signal as signal
log, (end, pipe) = os.open("log", os.O_WRONLY | os.O_CREAT), os.pipe()
if (child := os.fork()) == 0:
    os.write(log, b"beat"); time.sleep(5); print("outlived the kill")
for each in signal.SIGSTOP, signal.SIGKILL, signal.SIGCONT: time.sleep(1); os.kill(child, each)
os.close(pipe); os.read(end, 1); print("closed"); print(os.wait()[1])
)"});
  run.outside.stalls_writes = true;
  run.crash_every = 41;
  ASSERT_EQ(run.advance(), State::blocked);
  EXPECT_EQ(run.stream(outside::standard_output), "");

  run.crash();
  run.outside.stalls_writes = false;

  EXPECT_EQ(run.finish(), (Outcome{0, "closed\n9\n"}));
}

TEST(WriteBehind, AnExitClosesNoPipeBeforeItsWritesAreAnswered) {
  Process run({"/usr/bin/python3", "-Suc", R"(
import os, time, _thread
log, (end, pipe) = os.open("log", os.O_WRONLY | os.O_CREAT), os.pipe()
if os.fork() == 0:
    _thread.start_new_thread(lambda: (time.sleep(0.1), os.write(log, b"beat"), os._exit(3)), ())
    time.sleep(1); print("outlived the exit")
os.close(pipe); os.read(end, 1); print("closed"); print(os.wait()[1] >> 8)
)"});
  run.outside.stalls_writes = true;
  ASSERT_EQ(run.advance(), State::blocked);
  EXPECT_EQ(run.stream(outside::standard_output), "");

  run.crash();
  run.outside.stalls_writes = false;

  EXPECT_EQ(run.finish(), (Outcome{0, "closed\n3\n"}));
}

TEST(WriteBehind, NoSignalReachesAChildWhoseExitWaitsForThem) {
  Process run({"/usr/bin/python3", "-Suc", R"(
import os, time, _signal as signal
log = os.open("log", os.O_WRONLY | os.O_CREAT)
if (child := os.fork()) == 0:
    signal.alarm(1); os.write(log, b"paid"); os._exit(3)
time.sleep(2)
for each in signal.SIGSTOP, signal.SIGTERM, signal.SIGKILL: os.kill(child, each); time.sleep(1)
print(os.waitpid(child, os.WUNTRACED)[1] / 256)
)"});
  run.outside.stalls_writes = true;
  run.crash_every = 41;
  ASSERT_EQ(run.advance(), State::blocked);

  run.crash();
  run.outside.stalls_writes = false;

  EXPECT_EQ(run.finish(), (Outcome{0, "3.0\n"}));
}

TEST(WriteBehind, AnOperatorCanKillAnImageWhileAChildsExitWaitsForThem) {
  Process run(shell("exec 3> log; sh -c 'exec >&3; $bulk'; echo never"));
  run.outside.stalls_writes = true;
  ASSERT_EQ(run.advance(), State::blocked);

  run.kernel().signal(SIGKILL);
  // The first leaves the image's own wait for its writes.
  ASSERT_EQ(run.advance(), State::blocked);
  run.kernel().signal(SIGKILL);

  EXPECT_EQ(run.finish(), (Outcome{128 + SIGKILL, ""}));
}

TEST(WriteBehind, NothingComesBetweenThePiecesOfOneWrite) {
  Process run({"/usr/bin/python3", "-Suc", R"(
import os
size = 10 << 20
for name, flags in ("cursor", 0), ("appended", os.O_APPEND), ("/tmp/private", 0):
    fd = os.open(name, os.O_RDWR | os.O_CREAT | flags)
    for letter in b"a", b"b":
        if os.fork() == 0: os._exit(os.write(fd, letter * size) != size)
    os.wait(), os.wait()
    print(os.pread(fd, size, 0).count(b"a") % size)
)"});

  EXPECT_EQ(run.finish(), (Outcome{0, "0\n0\n0\n"}));
}

TEST(WriteBehind, AConvertedProcessIsEndedForAWriteThatItWasNotToldOf) {
  for (const bool is_answered : {true, false}) {
    SCOPED_TRACE(is_answered);
    Process run(after_a_write(R"(
time.sleep(1); print("stored")
while fails(os.write, os.open("copy", os.O_WRONLY), b"gone"): pass)"));
    ASSERT_TRUE(replace_file(run.folder.path() / "copy", "only", 0666));
    run.outside.storage.fail_writes_with(ENOSPC);
    run.outside.stalls_writes = !is_answered;
    run.convert_when_asleep(3);
    if (!is_answered) {
      ASSERT_EQ(run.advance(), State::blocked);
      run.crash();
      run.outside.stalls_writes = false;
      ASSERT_TRUE(run.outside.answer_one());
    }
    run.outside.storage.fail_writes_with(0);

    EXPECT_EQ(run.finish(), (Outcome{128 + SIGKILL, ""}));
    EXPECT_THAT(run.kernel().ending().reason, ::testing::HasSubstr("No space left"));
    EXPECT_EQ(read_file(run.folder.path() / "copy").value(), "only");
  }
}

TEST(WriteBehind, AFailureThatAConvertedProcessWasToldOfIsForgotten) {
  Process run(after_a_write(R"(
print(fails(os.fsync, fd)); time.sleep(1)
print(fails(os.fsync, other), fails(os.close, fd), fails(os.rename, "f", "g")))"));
  run.outside.storage.fail_writes_with(ENOSPC);
  run.convert_when_asleep(3);
  run.outside.storage.fail_writes_with(0);

  EXPECT_EQ(run.finish(), (Outcome{0, "True\nFalse False False\n"}));
}

TEST(WriteBehind, AWriteThatWasBlockedAtTheConversionEndsItsProcessIfItLeavesAHole) {
  for (const std::string way :
       {"os.write, other, b'x'", "os.sendfile, other, source, 0, 1", "os.splice, pipe, other, 1"}) {
    SCOPED_TRACE(way);
    // It waits behind the earlier write to the same file.
    Process run(after_a_write(fmt::format(R"(
source = os.open("/bin/sh", os.O_RDONLY); pipe, inlet = os.pipe(); os.write(inlet, b"x")
print(fails({})))",
                                          way)));
    run.outside.stalls_writes = true;
    run.convert_when_asleep(3);
    run.outside.stalls_writes = false;
    ASSERT_TRUE(run.outside.answer_one());

    run.outside.storage.fail_writes_with(ENOSPC);

    // The cursor has moved, so the file stays spoiled.
    EXPECT_EQ(run.finish(), (Outcome{128 + SIGKILL, ""}));
    EXPECT_EQ(read_file(run.folder.path() / "f").value(), "lost");
  }
}

TEST(WriteBehind, AnOldWriteThatWasStoppedMidwayDoesNotDeadlockWithANewOne) {
  Process run({"/usr/bin/python3", "-Suc", R"(
import os, time, _signal as signal
fd = os.open("f", os.O_WRONLY | os.O_CREAT)
def write(size): return os.fork() or os._exit(os.write(fd, bytes(size)) != size)
old = write(40 << 20)
for _ in range(2000): os.sched_yield()
os.kill(old, signal.SIGSTOP); time.sleep(1)
write(40 << 20)
while os.stat("f").st_size < 30 << 20: pass
os.kill(old, signal.SIGCONT); print(os.wait()[1], os.wait()[1], os.stat("f").st_size >> 20))"});
  run.outside.stalls_writes = true;
  run.convert_when_asleep(3);
  run.outside.stalls_writes = false;

  EXPECT_EQ(run.finish(), (Outcome{0, "0 0 80\n"}));
}

TEST(WriteBehind, TheWritesOfAConvertedProcessFollowThoseStillInFlight) {
  Process run({"/usr/bin/python3", "-Suc", R"(
import os, time
fd, other = os.open("f", os.O_WRONLY | os.O_CREAT), os.open("f", os.O_WRONLY)
log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(fd, b"last"), os.write(log, b"one "), time.sleep(1)
os.write(other, b"L"), os.write(fd, b"!"), os.write(log, b"two")
print(os.lseek(log, 0, os.SEEK_CUR)))"});
  run.outside.stalls_writes = true;
  run.convert_when_asleep(3);
  ASSERT_EQ(run.advance(), State::blocked);

  run.crash();
  run.outside.stalls_writes = false;

  EXPECT_EQ(run.finish(), (Outcome{0, "7\n"}));
  EXPECT_EQ(read_file(run.folder.path() / "f").value(), "Last!");
  EXPECT_EQ(read_file(run.folder.path() / "log").value(), "one two");
}

}  // namespace
}  // namespace perdure::testing
