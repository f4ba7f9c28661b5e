// The file system calls, as Debian's own programs make them, on a mount and on private files.

#include <gmock/gmock.h>

#include "base/file.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

constexpr const char* tools = R"(
  set -e; exec 2>&1; umask 022
  mkdir -p tree/a/b tree/empty
  seq 1 200000 > tree/a/numbers
  echo one > tree/note; echo two >> tree/note
  ln -s a/numbers tree/way; ln tree/note tree/a/b/twin
  chmod 750 tree/a/b; touch -d '2001-02-03 04:05:06 UTC' tree/note
  cp -a tree copy; diff -r tree copy
  tar czf tree.tgz tree; mkdir out; tar xzf tree.tgz -C out --warning=no-timestamp
  diff -r tree out/tree
  TZ=UTC stat -c '%n %F %a %h %s %y' out/tree/note copy/a/b/twin
  mv copy /var/tmp/moved-$$; mv /var/tmp/moved-$$ back
  find back -printf '%p %y %m %l\n' | sort
  sort -S 64K -r tree/way | sha256sum
  sed -i s/one/three/ tree/note; tac tree/note; grep -rl two tree | sort
  dd if=tree/way of=part bs=1000 skip=3 count=2 conv=fsync status=none; truncate -s 10 part; cat part
  install -m 555 /bin/echo tool; ./tool runs
  realpath --relative-to=. tree/a/b/../../way; du -sb --apparent-size tree/a/numbers
  head -c 100000 /dev/urandom | wc -c
  cat missing || rmdir tree || mkdir tree || true
  rm -r tree back out; ls -A
)";

constexpr const char* locks = R"(
import fcntl, os, struct, tempfile, time
file = tempfile.NamedTemporaryFile()
def probe():
    if os.fork() == 0:
        for start in (0, 12, 15, 25, 40):
            asked = struct.pack("hhqqi", fcntl.F_WRLCK, 0, start, 1, 0)
            print(struct.unpack("hhqqi", fcntl.fcntl(file, fcntl.F_GETLK, asked))[:4], flush=True)
        try: fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError: print("refused", flush=True)
        os._exit(0)
    os.wait()
fcntl.lockf(file, fcntl.LOCK_EX, 20); fcntl.lockf(file, fcntl.LOCK_EX, 10, 20)
fcntl.lockf(file, fcntl.LOCK_UN, 5, 10); fcntl.lockf(file, fcntl.LOCK_SH, 0, 28)
os.close(os.open(file.name, os.O_PATH))
probe()
os.close(os.open(file.name, os.O_RDONLY))
probe()
fcntl.lockf(file, fcntl.LOCK_EX)
if os.fork() == 0:
    fcntl.lockf(file, fcntl.LOCK_EX); print("second", flush=True); os._exit(0)
time.sleep(0.01); print("first", flush=True); fcntl.lockf(file, fcntl.LOCK_UN); os.wait()
fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
)";

class FileCalls : public ::testing::TestWithParam<const char*> {
 protected:
  static void expect_as_on_linux(const std::vector<std::string>& command, std::size_t crash_every) {
    const Outcome native = run_natively(command);
    ASSERT_EQ(native.status, 0) << native.output;

    testing::Run run(command);
    run.spec.set_working_folder(GetParam());
    run.crash_every = crash_every;

    EXPECT_EQ(run.finish(), native) << run.stream(outside::standard_error);
    EXPECT_THAT(run.outside.reports, ::testing::IsEmpty());
    EXPECT_EQ(run.outside.calls_remembered(), 0);
  }
};

TEST_P(FileCalls, OfPythonGiveWhatLinuxGivesThroughCrashes) {
  const Path script = Path(PROGRAM_SOURCES) / "file_calls.py";
  expect_as_on_linux({"/usr/bin/python3", "-c", read_file(script).value()}, 13);
}

TEST_P(FileCalls, OfShellToolsGiveWhatLinuxGivesThroughCrashes) {
  expect_as_on_linux({"/bin/sh", "-c", tools}, 97);
}

TEST_P(FileCalls, APlaceInAFolderOutlastsTheRemovalOfEarlierEntries) {
  expect_as_on_linux({"/usr/bin/python3", "-Sc", R"(
import ctypes, os
libc = ctypes.CDLL(None)
libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
libc.telldir.restype = ctypes.c_long
os.mkdir("spool")
for number in range(12): open(f"spool/{number}", "w").close()
def read(): return (entry := libc.readdir(folder)) and ctypes.string_at(entry + 19)
def read_at(place): libc.seekdir(folder, ctypes.c_long(place)); return read()
for path in b"/proc/self", b"spool":
    folder, places = ctypes.c_void_p(libc.opendir(path)), {}
    while (place := libc.telldir(folder), name := read())[1]: places[name] = place
    print(all(read_at(place) == name for name, place in reversed(places.items())))
files = [name for name in places if name[:1] != b"."]
for name in files[:3] + files[5:7]: os.unlink(b"spool/" + name)
for name in files[8], files[3], files[10], files[4], files[7]:
    print(read_at(places[name]) == name)
    later = [read(), libc.telldir(folder), read()]
    print(read_at(later[1]) == later[2])
libc.rewinddir(folder)
print(len(list(iter(read, None))), read_at(places[files[9]]) == files[9])
)"},
                     13);
}

TEST(RecordLocks, OnPrivateFilesHoldBetweenProcessesThroughCrashes) {
  const std::vector<std::string> command{"/usr/bin/python3", "-c", locks};
  const Outcome native = run_natively(command);
  ASSERT_THAT(native.output, ::testing::EndsWith("first\nsecond\n"));

  testing::Run run(command);
  run.crash_every = 17;

  EXPECT_EQ(run.finish(), native) << run.stream(outside::standard_error);
}

TEST(RecordLocks, OfOpenFilesOutlastAllButTheirLastDescriptorThroughCrashes) {
  const Path script = Path(PROGRAM_SOURCES) / "open_file_locks.py";
  const std::vector<std::string> command{"/usr/bin/python3", "-Sc", read_file(script).value()};
  const Outcome native = run_natively(command);
  ASSERT_EQ(native.status, 0);

  testing::Run run(command);
  run.spec.set_working_folder("/tmp");
  run.crash_every = 7;

  EXPECT_EQ(run.finish(), native) << run.stream(outside::standard_error);
}

INSTANTIATE_TEST_SUITE_P(In, FileCalls, ::testing::Values("/mnt/work", "/tmp"),
                         [](const auto& info) { return info.index == 0 ? "AMount" : "Tmp"; });

}  // namespace
}  // namespace perdure::testing
