// Large transfers go piece by piece, and a shared mapping is true or is refused.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>
#include <cstring>
#include <filesystem>

#include "perdure/ops.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class LargeFile : public ::testing::TestWithParam<std::tuple<std::string, std::string>> {};

TEST_P(LargeFile, GivesWayToTheNodeAndIsNeverHeldWholeInACheckpoint) {
  const auto& [folder, use] = GetParam();
  const std::vector<std::string> command{program("large"), use};
  testing::Run run(command);
  run.spec.set_working_folder(folder);
  run.outside.storage.has_room_for_snapshots = false;
  run.crash_every = 5;

  EXPECT_EQ(run.finish(), run_natively(command)) << run.stream(outside::standard_error);
  EXPECT_GE(run.outside.yields, 1);
  EXPECT_LT(run.saved_bytes_max, 5 << 20);
  EXPECT_EQ(run.outside.calls_remembered(), 0);
}

INSTANTIATE_TEST_SUITE_P(In, LargeFile,
                         ::testing::Combine(::testing::Values("/mnt/work", "/tmp"),
                                            ::testing::Values("map", "read", "write", "run")),
                         [](const auto& info) {
                           return (std::get<0>(info.param) == "/tmp" ? "tmp_" : "mount_") +
                                  std::get<1>(info.param);
                         });

constexpr const char* share = R"(
import errno, mmap, sys
open("table", "w").write("old")
writer = open("open", "w"); writer.write("old"); writer.flush()
for path in sys.argv[1:]:
    with open(path) as file:
        mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_COPY)
        try: mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_READ); print("shared")
        except OSError as error: print(errno.errorcode[error.errno])
)";

TEST(SharedMapping, OfAHostFileOrOneThatIsBeingWrittenIsRefusedByName) {
  testing::Run run({"/usr/bin/python3", "-c", share, "table", "open", "/etc/passwd"});

  EXPECT_EQ(run.finish(), (Outcome{0, "shared\nENODEV\nENODEV\n"}));
  EXPECT_THAT(run.outside.reports, ElementsAre(HasSubstr("MAP_SHARED of a mounted file"),
                                               HasSubstr("MAP_SHARED of a host file")));
}

TEST(SharedMapping, KeepsItsImageFromWritingTheFileButNotFromReplacingIt) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import errno, mmap, os
def put(path, text):
    try: open(path, "w").write(text)
    except OSError as error: print(errno.errorcode[error.errno])
def share():
    with open("table") as file: return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
put("table", "old"); old = share(); put("table", "bad")
put("draft", "new"); os.rename("draft", "table"); new = share()
print(old[:], new[:]); new.close(); put("table", "end"); print(share()[:]))"});
  run.crash_every = 23;

  EXPECT_EQ(run.finish(), (Outcome{0, "ETXTBSY\nb'old' b'new'\nb'end'\n"}));
}

/// `share` maps so many bytes of a descriptor's file, and keeps no copy of that, as Python's own
/// would.
std::vector<std::string> with_share(const std::string& rest) {
  return {"/usr/bin/python3", "-Sc", R"(
import ctypes, fcntl, os
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long
def share(fd, size): return libc.mmap(None, ctypes.c_long(size), 1, 1, fd, ctypes.c_long(0))
def unmap(start, size): assert libc.munmap(ctypes.c_long(start), ctypes.c_long(size)) == 0
with open("table", "wb") as out: out.write(bytes(10000))
)" + rest};
}

TEST(SharedMapping, IsGuardedToTheEndOfItsLastPageOrOfItsFile) {
  testing::Run run(with_share("for size in 100, 9000: share(os.open('table', os.O_RDONLY), size)"));
  std::vector<std::int64_t> ends;
  run.outside.storage.before_call = [&](const calls::Operation& call) {
    if (call.code() == PERDURE_OP_GUARD) ends.push_back(call.numbers(0));
  };

  ASSERT_EQ(run.finish().status, 0);
  EXPECT_THAT(ends, ElementsAre(4096, 10000));
}

TEST(SharedMapping, OfAMountedFileIsNeverTakenForInstalledSoftware) {
  testing::Run run({"/usr/bin/python3", "-c", share, "open"});
  run.spec.mutable_mounts(0)->set_path("/usr/share/work");
  run.spec.set_working_folder("/usr/share/work");

  EXPECT_EQ(run.finish(), (Outcome{0, "ENODEV\n"}));
}

TEST(MappedFile, KeepsTheLocksOfItsOwnOpenFileAsOnLinux) {
  const auto command = with_share(R"(
import struct
def by_flock(fd): fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
def by_range(fd): fcntl.fcntl(fd, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))
def look():
    with open("table", "r+") as file:
        try: lock(file.fileno()); print("free")
        except BlockingIOError: print("held")
for lock in by_flock, by_range:
    for locks_first in True, False:
        fd = os.open("table", os.O_RDWR)
        if locks_first: lock(fd)
        start = share(fd, 12288)
        if not locks_first: lock(fd)
        other = share(os.open("table", os.O_RDONLY), 4096)
        os.close(fd), look()
        unmap(start + 4096, 4096), unmap(start, 4096), look()
        moved = libc.mremap(*map(ctypes.c_long, (start + 8192, 4096, 4096, 3, start))); look()
        unmap(moved, 4096), look()
        unmap(other, 4096))");
  const Outcome native = run_natively(command);
  ASSERT_THAT(native.output, ::testing::StartsWith("held\nheld\nheld\nfree\n"));
  testing::Run run(command);
  run.spec.set_working_folder("/tmp");
  run.crash_every = 11;

  EXPECT_EQ(run.finish(), native) << run.stream(outside::standard_error);
}

TEST(MappedFile, OnAMountIsUnlockedByItsUnmappingAndNotByItsClose) {
  testing::Run run(with_share(R"(
fd = os.open("table", os.O_RDONLY)
fcntl.flock(fd, fcntl.LOCK_EX)
start = share(fd, 4096)
os.close(fd), os.mkdir("closed"), unmap(start, 4096), os.mkdir("unmapped"))"));
  std::vector<std::string> steps;
  run.outside.storage.before_call = [&](const calls::Operation& call) {
    if (call.code() == PERDURE_OP_MAKE_FOLDER) steps.push_back(call.strings(0));
    if (call.code() == PERDURE_OP_LOCK)
      steps.emplace_back(call.numbers(2) == F_UNLCK ? "free" : "held");
  };
  run.crash_every = 11;

  ASSERT_EQ(run.finish().status, 0);
  EXPECT_THAT(steps, ElementsAre("held", "closed", "free", "unmapped"));
}

class Snapshot : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(CrashEvery, Snapshot, ::testing::Values(0, 1, 3));

TEST_P(Snapshot, IsMappedAsOnLinuxThoughItsPagesKeepGoing) {
  const std::vector<std::string> command{program("mapped")};
  testing::Run run(command);
  run.crash_every = GetParam();
  run.is_done = [&] {
    if (run.outside.lazy_files) run.outside.lazy_files->shrink_to(0);
    return false;
  };

  EXPECT_EQ(run.finish(), run_natively(command));
  EXPECT_EQ(run.outside.storage.counts[PERDURE_OP_READ], 0);
}

/// It has mapped 8 MiB, and sleeps before `rest`.
struct Mapper : testing::Run {
  explicit Mapper(const std::string& rest)
      : Run({"/usr/bin/python3", "-Sc", R"(
import mmap, time
with open("table", "wb") as out: out.write(b"t" * (8 << 20))
def view_of():
    with open("table") as file: return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
view = view_of(); view[0] = 1; time.sleep(1)
)" + rest}) {
    lets_time_pass = false;
    EXPECT_EQ(advance(), kernel::Kernel::State::blocked);
    lets_time_pass = true;
  }
};

TEST(Snapshots, OnlyTheTouchedPartsAreReadAndARestoreReadsNone) {
  Mapper run("print(view[0], view[1], view[5 << 20])");
  EXPECT_EQ(run.outside.lazy_files->resident_bytes(), image::LazyFile::piece_bytes);
  run.outside.lazy_files->shrink_to(0);
  run.crash();
  EXPECT_EQ(run.outside.lazy_files->resident_bytes(), 0);

  EXPECT_EQ(run.finish(), (Outcome{0, "1 116 116\n"}));
}

TEST(Snapshots, TheirHandlesAreClosedOnceTheyAreUnmapped) {
  Mapper run("for _ in range(9): view = view_of()\nview.close(); import signal; signal.pause()");
  // Python keeps a descriptor for each mapping.
  const std::size_t others = run.outside.storage.open_handles() - 2;

  ASSERT_EQ(run.advance(), kernel::Kernel::State::blocked);

  EXPECT_EQ(run.outside.storage.open_handles(), others);
}

TEST(Snapshots, APageThatCannotBeReadEndsTheLifeUnseenByTheProgram) {
  for (const char* use :
       {"print(view[5 << 20])", "import os; os.write(1, memoryview(view)[-9:])"}) {
    Mapper run(use);
    run.outside.has_lost_snapshots = true;

    EXPECT_EQ(run.advance(), kernel::Kernel::State::lost);
    EXPECT_EQ(run.stream(outside::standard_output), "");
  }
}

/// It maps a table of 9 MiB, of which no snapshot can be taken, and prints the letters in it.
/// `write` runs in the middle of each reading of the table, and is told how many came before.
struct Copier : testing::Run {
  static constexpr std::size_t table_bytes = 9 << 20;

  Copier()
      : Run({"/usr/bin/python3", "-Sc", R"(
import errno, mmap
with open("table") as file:
    try: view = mmap.mmap(file.fileno(), 9 << 20, mmap.MAP_PRIVATE, mmap.PROT_READ)
    except OSError as error:
        print(errno.errorcode[error.errno])
        for line in open("/proc/self/maps"):
            start, end = (int(each, 16) for each in line.split()[0].split("-"))
            assert end - start != 9 << 20, line
    else: print(bytes(sorted(set(view[::4096]))).decode()))"}) {
    fill('a');
    outside.storage.has_room_for_snapshots = false;
    outside.storage.before_call = [this, readings = 0](const calls::Operation& call) mutable {
      if (call.code() == PERDURE_OP_SNAPSHOT) crash_every = 7;
      if (call.code() == PERDURE_OP_READ && call.numbers(0) == 5 << 20) write(readings++);
    };
  }

  [[nodiscard]] std::pair<std::int64_t, std::int64_t> changed_at() const {
    struct stat status{};
    EXPECT_EQ(::fstat(table.get(), &status), 0);
    return {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  }
  /// Until it shows in the file's times, which are coarse.
  void fill(char letter) const {
    for (const auto before = changed_at(); changed_at() == before;)
      ASSERT_TRUE(write_at(table.get(), 0, std::string(table_bytes, letter)));
  }

  Fd table = open_file(folder.path() / "table", O_RDWR | O_CREAT).value();
  std::function<void(int)> write;
};

TEST(CopiedMapping, ThatIsSmallAsksForASteadyRead) {
  testing::Run run({"/usr/bin/python3", "-Sc", R"(
import mmap
with open("table") as file: print(mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:]))"});
  ASSERT_TRUE(replace_file(run.folder.path() / "table", "rows"));
  std::vector<bool> are_steady;
  run.outside.storage.before_call = [&](const calls::Operation& call) {
    if (call.code() == PERDURE_OP_READ) are_steady.push_back(call.numbers_size() == 3);
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "b'rows'\n"}));
  EXPECT_THAT(are_steady, ElementsAre(true));
}

TEST(CopiedMapping, IsMadeAgainIfItsFileChanges) {
  Copier run;
  run.write = [&](int readings) {
    if (readings == 0) run.fill('b');
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "b\n"}));
}

TEST(CopiedMapping, IsMadeAgainAfterStoresThatLeaveTheTimesAlone) {
  Copier run;
  void* view = ::mmap(nullptr, Copier::table_bytes, PROT_WRITE, MAP_SHARED, run.table.get(), 0);
  ASSERT_NE(view, MAP_FAILED);
  std::memset(view, 'a', Copier::table_bytes);
  run.write = [&](int readings) {
    if (readings == 0) std::memset(view, 'b', Copier::table_bytes);
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "b\n"}));
  ::munmap(view, Copier::table_bytes);
}

TEST(CopiedMapping, IsRefusedByNameIfItsFileKeepsChangingThoughEachReadingIsTheSame) {
  Copier run;
  run.outside.storage.before_call = [&](const calls::Operation& call) {
    if (call.code() == PERDURE_OP_READ && call.numbers(0) % (5 << 20) == 0)
      run.fill(call.numbers(0) == 0 ? 'a' : 'b');
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "EAGAIN\n"}));
  EXPECT_THAT(run.outside.reports, ElementsAre(HasSubstr("keeps changing")));
}

TEST(CopiedMapping, IsRefusedAlsoIfThoseChangesAreStoresThroughAMapping) {
  Copier run;
  void* view = ::mmap(nullptr, Copier::table_bytes, PROT_WRITE, MAP_SHARED, run.table.get(), 0);
  ASSERT_NE(view, MAP_FAILED);
  std::memset(view, 'a', Copier::table_bytes);
  bool is_settled = false;
  run.outside.storage.before_call = [&](const calls::Operation& call) {
    is_settled |= call.code() == PERDURE_OP_SYNC && call.numbers_size() == 2;
    if (call.code() != PERDURE_OP_READ || call.numbers(0) % (5 << 20) != 0) return;
    const char letter = call.numbers(0) == 0 ? 'a' : 'b';
    // As on a disk, only the first store after a sync sets the times.
    if (std::exchange(is_settled, false)) run.fill(letter);
    std::memset(view, letter, Copier::table_bytes);
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "EAGAIN\n"}));
  ::munmap(view, Copier::table_bytes);
}

TEST(CopiedMapping, IsRefusedAlsoIfItsFileGrowsMeanwhile) {
  Copier run;
  run.outside.storage.before_call =
      [&, end = Copier::table_bytes](const calls::Operation& call) mutable {
        if (call.code() != PERDURE_OP_READ || call.numbers(0) % (5 << 20) != 0) return;
        const bool is_out_of_step = (end - Copier::table_bytes) % 10 == 9;
        run.fill(call.numbers(0) == 0 || is_out_of_step ? 'a' : 'b');
        EXPECT_TRUE(write_at(run.table.get(), end++, "z"));
      };

  EXPECT_EQ(run.finish(), (Outcome{0, "EAGAIN\n"}));
}

TEST(CopiedMapping, OfAFileThatKeepsChangingTurnsToASnapshot) {
  Copier run;
  run.write = [&](int) {
    run.outside.storage.has_room_for_snapshots = true;
    run.fill('a');
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "a\n"}));
}

TEST(CopiedMapping, IsNotDisturbedByAppends) {
  Copier run;
  run.write = [&](int readings) {
    EXPECT_TRUE(write_at(run.table.get(), Copier::table_bytes + readings, "z"));
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "a\n"}));
}

TEST(CopiedMapping, IsStillReadOnceWhileAnOldLogIsReplayed) {
  Copier run;
  run.emulation = outside::Emulation(3);
  run.write = [&](int) { run.fill('b'); };

  EXPECT_EQ(run.finish(), (Outcome{0, "ab\n"}));
  EXPECT_EQ(run.outside.storage.counts[PERDURE_OP_READ], 9);
}

TEST(CopiedMapping, StartsOverIfItsProcessIsConvertedMidway) {
  Copier run;
  run.emulation = outside::Emulation(3);
  run.write = [&](int readings) {
    if (readings > 0) return;
    run.kernel().convert();
    run.fill('b');
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "b\n"}));
}

/// It runs a mounted copy of Python, and prints how that ended. `meddle` runs in the middle of each
/// reading of the copy, and is told how many came before.
struct Executor : testing::Run {
  Executor()
      : Run({"/usr/bin/python3", "-Sc", R"(
import os
if os.fork() == 0: os.execv("program", ["/usr/bin/python3", "-Sc", ""])
print(os.waitstatus_to_exitcode(os.wait()[1])))"}) {
    std::filesystem::copy_file("/usr/bin/python3", program);
    outside.storage.before_call = [this, readings = 0](const calls::Operation& call) mutable {
      const bool is_midway = call.code() == PERDURE_OP_READ && call.numbers(0) == 2 << 20;
      if (is_midway) meddle(readings++);
    };
  }

  /// It writes to the padding of the ELF header, so either version would run.
  void overwrite() const {
    EXPECT_TRUE(write_at(open_file(program, O_WRONLY).value().get(), 15, "x"));
  }

  std::filesystem::path program = folder.path() / "program";
  std::function<void(int)> meddle;
};

TEST(CopiedProgram, DoesNotRunIfItsFileChangesWhileItIsLoaded) {
  Executor run;
  run.meddle = [&](int) { run.overwrite(); };

  EXPECT_EQ(run.finish(), (Outcome{0, fmt::format("{}\n", -SIGSEGV)}));
}

TEST(CopiedProgram, DoesNotRunWithBytesThatWereThereOnlyWhileItWasLoaded) {
  Executor run;
  const std::string sound = read_file(run.program).value().substr(2 << 20, 1);
  const std::string spoiled(1, static_cast<char>(~sound[0]));
  const Fd file = open_file(run.program, O_WRONLY).value();
  run.outside.storage.before_call = [&, since = 0](const calls::Operation& call) mutable {
    const bool is_midway = call.code() == PERDURE_OP_READ && call.numbers(0) == 2 << 20;
    if (since == 1 || (since == 0 && is_midway)) {
      EXPECT_TRUE(write_at(file.get(), 2 << 20, since++ == 0 ? spoiled : sound));
    }
  };

  EXPECT_EQ(run.finish(), (Outcome{0, fmt::format("{}\n", -SIGSEGV)}));
}

TEST(CopiedProgram, RunsThroughCrashesThoughItsFileIsRemovedMeanwhile) {
  Executor run;
  run.meddle = [&](int) {
    run.crash_every = 7;
    std::filesystem::remove(run.program);
  };

  EXPECT_EQ(run.finish(), (Outcome{0, "0\n"}));
  EXPECT_FALSE(std::filesystem::exists(run.program));
}

TEST(CopiedProgram, IsNotCheckedWhileAnOldLogIsReplayed) {
  Executor run;
  run.emulation = outside::Emulation(3);
  run.meddle = [&](int) { run.overwrite(); };

  EXPECT_EQ(run.finish(), (Outcome{0, "0\n"}));
}

TEST(SharedMapping, OfTheProgramOrOfInstalledSoftwareIsGranted) {
  testing::Run run({"/usr/bin/python3", "-c", share, "/proc/self/exe", "/usr/lib/os-release"});

  EXPECT_EQ(run.finish(), (Outcome{0, "shared\nshared\n"}));
}

TEST(SharedMapping, IsStillACopyWhileAnOldLogIsReplayed) {
  testing::Run run({"/usr/bin/python3", "-c", share, "table"});
  run.emulation = outside::Emulation(2);

  EXPECT_EQ(run.finish(), (Outcome{0, "shared\n"}));
}

}  // namespace
}  // namespace perdure::testing
