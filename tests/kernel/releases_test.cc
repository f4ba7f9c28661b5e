// However a file is closed, nobody learns of that before its locks are free, and before it has
// reached the host if it is due there.

#include <gmock/gmock.h>

#include "base/file.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using State = kernel::Kernel::State;
using Process = testing::Run;

struct Code {
  const char* name;
  const char* text;
};

/// Each calls `use`, closes the descriptor that it gives, and then prints "closed".
constexpr std::array ways_to_close{
    Code{"Close", "os.close(use()); print('closed')"},
    Code{"Dup2", "os.dup2(0, use()); print('closed')"},
    Code{"CloseRange", "fd = use(); os.closerange(fd, fd + 9); print('closed')"},
    Code{"Exec", "use(); os.execv('/bin/echo', ['echo', 'closed'])"},
    Code{"Exit", "os.fork() or (use(), os._exit(0)); os.wait(); print('closed')"},
    Code{"Kill", "os.fork() or (use(), os.kill(os.getpid(), 9)); os.wait(); print('closed')"},
    Code{"EndOfPipe",
         "r, w = os.pipe(); os.fork() or (use(), os._exit(0)); os.close(w); os.read(r, 1); "
         "print('closed')"},
    Code{"Zombie",
         "child = os.fork() or (use(), os._exit(0))\n"
         "for _ in range(99):\n"
         "    if ') Z ' in open(f'/proc/{child}/stat').read(): break\n"
         "    time.sleep(0.1)\n"
         "else: os.wait()\n"
         "print('closed')"},
    Code{"NewParent",
         "r, w = os.pipe(); parent = os.getpid()\n"
         "if os.fork(): use(); os._exit(0)\n"
         "for _ in range(99):\n"
         "    if os.getppid() != parent: break\n"
         "    time.sleep(0.1)\n"
         "else: os.close(w); os.read(r, 1)\n"
         "print('closed')"},
};

/// Its /tmp is a personal site's, and is the same folder as its working folder.
struct Job : Process {
  explicit Job(const std::string& code)
      : Process({"/usr/bin/python3", "-Suc", R"(
import errno, fcntl, os, time
def fresh(): return "/tmp/" + os.urandom(8).hex()
def make_file(name): return os.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
def outcome(action, *arguments):
    try: return action(*arguments) and None
    except OSError as error: return errno.errorcode[error.errno]
)" + code}) {
    outside::Mount& mount = *spec.add_mounts();
    mount.set_path("/tmp");
    mount.set_server("storage-0");
    mount.set_has_private_temporaries(true);
  }

  /// It has nothing to say until `stall` ends, and is saved and restored meanwhile.
  void expect_silence_during(bool& stall) {
    stall = true;
    EXPECT_EQ(advance(), State::blocked) << stream(outside::standard_error);
    EXPECT_EQ(stream(outside::standard_output), "");
    crash();
    stall = false;
  }
};

struct EachWayToClose : ::testing::TestWithParam<std::tuple<Code, Code>> {
  static std::string program() {
    const auto& [use, way] = GetParam();
    return fmt::format("def use():\n    {}\n    return fd\n{}", use.text, way.text);
  }
  static std::string name(const ::testing::TestParamInfo<ParamType>& info) {
    return fmt::format("{}{}", std::get<0>(info.param).name, std::get<1>(info.param).name);
  }
};

struct LockedFile : EachWayToClose {};

INSTANTIATE_TEST_SUITE_P(
    Releases, LockedFile,
    ::testing::Combine(
        ::testing::Values(
            Code{"Flock", "fd = make_file('f'); fcntl.flock(fd, fcntl.LOCK_EX)"},
            Code{"Lockf", "fd = make_file('f'); fcntl.lockf(fd, fcntl.LOCK_EX)"},
            Code{"OpenFileLock",
                 "fd = make_file('f'); fcntl.fcntl(fd, fcntl.F_OFD_SETLK, b'\\1' + bytes(31))"}),
        ::testing::ValuesIn(ways_to_close)),
    EachWayToClose::name);

TEST_P(LockedFile, IsFreeBeforeAnybodyIsTold) {
  Job job(program());
  job.expect_silence_during(job.outside.stalls_unlocks);
  EXPECT_EQ(job.finish(), (Outcome{0, "closed\n"}));
}

TEST(Releases, AnExitAwaitsALockThatWasInFlightInItsSocket) {
  Job job(R"(
import socket
if not os.fork():
    fd = make_file("f"); fcntl.flock(fd, fcntl.LOCK_EX)
    a, b = socket.socketpair(); socket.send_fds(a, [b"."], [fd]); os.close(fd); os._exit(0)
os.wait(); print("closed"))");
  job.expect_silence_during(job.outside.stalls_unlocks);
  EXPECT_EQ(job.finish(), (Outcome{0, "closed\n"}));
}

TEST(Releases, HoldUpNoOtherProcess) {
  Job job(R"(
if not os.fork():
    fcntl.flock(make_file("f"), fcntl.LOCK_EX); os._exit(0)
time.sleep(1); print("goes on"); os.wait(); print("closed"))");
  job.outside.stalls_unlocks = true;
  EXPECT_EQ(job.advance(), State::blocked);
  EXPECT_EQ(job.stream(outside::standard_output), "goes on\n");
}

TEST(Releases, HoldUpNoLaterOne) {
  Job job(R"(
if not os.fork():
    fcntl.flock(make_file("/other/f"), fcntl.LOCK_EX); os._exit(0)
time.sleep(1)
def use(out): name = fresh(); fd = make_file(name); os.rename(name, out); return fd
os.close(use("/tmp/closed"))
os.waitpid(os.fork() or (use("/tmp/left"), os._exit(0)), 0)
print(sorted(os.listdir())); os.wait(); print("closed"))");
  outside::Mount& other = *job.spec.add_mounts();
  other.set_path("/other");
  other.set_server("storage-1");
  job.outside.stalls_unlocks = true;
  EXPECT_EQ(job.advance(), State::blocked);
  EXPECT_EQ(job.stream(outside::standard_output), "['closed', 'f', 'left']\n");
}

TEST(Releases, NobodyWaitsForOneThatHasNothingToFree) {
  Job job(R"(
fd = make_file("f"); fcntl.flock(fd, fcntl.LOCK_EX); fcntl.flock(fd, fcntl.LOCK_UN)
print("unlocked"); time.sleep(1); os.close(fd); print("closed"))");
  job.is_done = [&] { return job.stream(outside::standard_output) == "unlocked\n"; };
  ASSERT_EQ(job.advance(), State::ready);
  job.is_done = [] { return false; };
  job.outside.stalls_unlocks = true;
  EXPECT_EQ(job.advance(), State::blocked);
  EXPECT_EQ(job.stream(outside::standard_output), "unlocked\nclosed\n");
}

TEST(Releases, ALockThatIsGrantedAfterItsDescriptorsCloseIsGivenBack) {
  Job job(R"(
import threading
name = fresh(); fd = make_file(name); r, w = os.pipe()
if not os.fork():
    fcntl.lockf(fd, fcntl.LOCK_EX); os.read(r, 1); fcntl.lockf(fd, fcntl.LOCK_UN); time.sleep(1)
    print(outcome(fcntl.lockf, fd, fcntl.LOCK_EX | fcntl.LOCK_NB)); os._exit(0)
time.sleep(1)
threading.Timer(1, lambda: (os.close(fd), os.write(w, b"."))).start()
print(outcome(fcntl.lockf, fd, fcntl.LOCK_EX)); os.wait())");
  EXPECT_EQ(job.finish(), (Outcome{0, "EBADF\nNone\n"}));
}

/// Each leaves "data" in /tmp/out, or in /tmp/out/file.
struct RenamedTemporary : EachWayToClose {};

INSTANTIATE_TEST_SUITE_P(
    Releases, RenamedTemporary,
    ::testing::Combine(
        ::testing::Values(
            Code{"File",
                 "name = fresh(); fd = make_file(name); os.rename(name, '/tmp/out'); "
                 "os.write(fd, b'data')"},
            Code{"Replaced",
                 "name = fresh(); old = make_file(name); os.rename(name, '/tmp/out'); "
                 "fd = make_file(name); os.rename(name, '/tmp/out'); os.write(fd, b'data')"},
            Code{"Linked",
                 "fd = os.open('/tmp', os.O_TMPFILE | os.O_RDWR); os.write(fd, b'data'); "
                 "os.link(f'/proc/self/fd/{fd}', '/tmp/out', src_dir_fd=0)"},
            Code{"Folder",
                 "name = fresh(); os.mkdir(name, 0o700); fd = make_file(name + '/file'); "
                 "os.rename(name, '/tmp/out'); os.write(fd, b'data')"}),
        ::testing::ValuesIn(ways_to_close)),
    EachWayToClose::name);

TEST_P(RenamedTemporary, IsOnTheHostBeforeAnybodyIsTold) {
  Job job(program());
  job.expect_silence_during(job.outside.stalls_writes);
  job.is_done = [&] { return !job.stream(outside::standard_output).empty(); };
  ASSERT_EQ(job.advance(), State::ready) << job.stream(outside::standard_error);

  const Path out = job.folder.path() / "out";
  EXPECT_EQ(read_file(is_directory(out) ? out / "file" : out).value_or("nothing"), "data");
}

TEST(Releases, AFolderMovesWithItsHardLinksOnceItIsLeft) {
  Job job(R"(
name = fresh(); os.mkdir(name, 0o700); os.chdir(name); os.rename(name, "/tmp/out")
os.close(make_file("one")); os.mkdir("deep"); os.link("one", "deep/other")
print(os.listdir("/mnt/work")); os.chdir("/mnt/work")
print(os.listdir(), os.path.samefile("out/one", "out/deep/other")))");
  job.crash_every = 7;
  EXPECT_EQ(job.finish(), (Outcome{0, "[]\n['out'] True\n"}));
}

TEST(Releases, AFolderThatCanNeverMoveIsNotRenamed) {
  Job job(R"(
name = fresh(); os.mkdir(name, 0o700); other = fresh(); os.mkdir(other, 0o700)
os.close(make_file(other + "/file")); os.link(other + "/file", name + "/file")
print(outcome(os.rename, name, "/tmp/out")))");
  EXPECT_EQ(job.finish(), (Outcome{0, "EXDEV\n"}));
}

TEST(Releases, AFolderKeepsItsPipesAndSocketsWhenItMoves) {
  Job job(R"(
import shutil, socket
for out, is_in_use in ("at_once", False), ("later", True):
    name = fresh(); os.mkdir(name, 0o700); os.mkdir(name + "/deep"); os.mkfifo(name + "/deep/pipe")
    listener = socket.socket(socket.AF_UNIX); listener.bind(name + "/socket"); listener.listen()
    fd = make_file(name + "/file")
    if not is_in_use: os.close(fd)
    os.rename(name, "/tmp/" + out)
    if is_in_use: os.close(fd)
    socket.socket(socket.AF_UNIX).connect(f"/tmp/{out}/socket")
    pipe = os.open(f"/tmp/{out}/deep/pipe", os.O_RDWR); os.write(pipe, b"piped")
    print(sorted(os.listdir(out)), sorted(os.listdir("/tmp/" + out)), os.read(pipe, 5).decode())
    shutil.rmtree("/tmp/" + out)
print(os.listdir("/tmp")))");
  job.crash_every = 11;
  const std::string line = "['deep', 'file'] ['deep', 'file', 'socket'] piped\n";
  EXPECT_EQ(job.finish(), (Outcome{0, line + line + "[]\n"}))
      << job.stream(outside::standard_error);
}

TEST(Releases, AFileWhoseNameTheHostHasTakenStaysWhole) {
  Job job(R"(
name = fresh(); fd = make_file(name); os.write(fd, b"mine"); os.rename(name, "/tmp/out")
os.write(make_file("out"), b"theirs"); os.close(fd)
print(os.listdir(), open("out").read(), open("/tmp/out").read()))");
  EXPECT_EQ(job.finish(), (Outcome{0, "['out'] theirs mine\n"}));
  EXPECT_THAT(job.outside.reports, ::testing::Contains(::testing::HasSubstr("stays private")));
}

// `files` is what Linux would have. Moves are made as mv(1) makes them.
TEST(Releases, RandomMovesOfOpenFilesLoseNoWriteAndHideNoFile) {
  Job job(R"(
import random, shutil
random.seed(1)
stale = 0
for round in range(60):
    os.mkdir(f"/tmp/open{round}")
    folders = [fresh(), fresh()]
    for folder in folders: os.mkdir(folder, 0o700)
    places = lambda: ["/tmp", f"/tmp/open{round}", f"/mnt/work/open{round}", *folders]
    files, fds = {}, {}
    for step in range(3):
        name = random.choice([fresh(), f"{random.choice(places())}/log{round}-{step}"])
        files[name], fds[name] = b"", make_file(name)
    for step in range(8):
        name = random.choice(list(files))
        action = random.choice(["write", "write", "move", "move folder", "close"])
        if action == "write" and name in fds:
            error = outcome(os.write, fds[name], b"%d" % step)
            assert error in (None, "ESTALE"), error
            stale += bool(error)
            if not error: files[name] += b"%d" % step
        elif action == "close" and name in fds:
            os.close(fds.pop(name))
        elif action.startswith("move"):
            old = name if action == "move" else random.choice(folders)
            new = f"{random.choice(places())}/moved{round}-{step}"
            if new.startswith(old): continue
            shutil.move(old, new)
            follow = lambda path: new + path[len(old):] if (path + "/").startswith(old + "/") else path
            files, fds = ({follow(path): it for path, it in one.items()} for one in (files, fds))
            folders = [follow(path) for path in folders]
    for fd in fds.values(): os.close(fd)
    for name, content in files.items():
        if name.startswith(("/tmp/moved", "/tmp/open")): name = "/mnt/work" + name[4:]
        with open(name, "rb") as file: assert file.read() == content, (round, name)
print(stale > 0))");
  job.crash_every = 101;
  EXPECT_EQ(job.finish(), (Outcome{0, "True\n"})) << job.stream(outside::standard_error);
}

}  // namespace
}  // namespace perdure::testing
