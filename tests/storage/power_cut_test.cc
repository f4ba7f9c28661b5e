// True power cuts, after which another program may get to the files before the server does.

#include <sys/syscall.h>

#include <atomic>
#include <fstream>
#include <random>
#include <thread>

#include "tests/storage/death.h"
#include "tests/storage/fixture.h"
#include "tests/storage/loop_disk.h"

namespace {
/// How far the clock that stamps files is ahead of the host's, as that of a file server may be.
std::atomic<std::int64_t> files_lead_s = 0;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = static_cast<int>(::syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec -= files_lead_s;
  return result;
}

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::IsEmpty;
using ::testing::SizeIs;

/// Whether the server's own folder is on the disk of its files.
enum class Layout : std::uint8_t { one_disk, root_elsewhere };

class PowerCut : public StorageTest,
                 public ::testing::WithParamInterface<std::tuple<Layout, Keeps>> {
 protected:
  void SetUp() override {
    if (!enter_new_mount_namespace() || !disk_.make()) {
      GTEST_SKIP() << "a true power cut needs root, loop devices and mkfs.ext4";
    }
    fs::create_directory(disk_.folder() / "files");
    fs::create_directory(disk_.folder() / "server");
    serve(disk_.folder() / "files", {},
          std::get<0>(GetParam()) == Layout::one_disk ? disk_.folder() / "server" : "");
  }
  void TearDown() override {
    kill();
    files_lead_s = 0;
  }

  /// A file that has been on the disk since yesterday, and has a backup.
  Handle open_old(const std::string& name, std::string_view bytes) {
    put(name, bytes);
    EXPECT_TRUE(
        shell(fmt::format("cd disk/files; touch -d yesterday {0}; cp -p {0} ../../{0}", name)));
    const Handle file = open(name);
    sync_disk();
    wait_for_file_clock();
    return file;
  }
  void sync_disk() const { ::syncfs(open_file(disk_.folder(), O_RDONLY)->get()); }
  void write(const Handle& file, std::int64_t offset, std::string_view bytes) {
    ASSERT_EQ(call(file, PERDURE_OP_WRITE, {offset}, {bytes}).error(), 0);
  }
  void cut() {
    disk_.cut_power(std::get<1>(GetParam()));
    kill();
    ASSERT_TRUE(disk_.remount());
    if (files_lead_s == 0) wait_for_file_clock();
  }
  /// The power fails just as that system call of `work` returns.
  void cut_after(std::string_view system_call, const std::function<void()>& work) {
    wait_for_file_clock();
    die_after({system_call}, [&] { disk_.cut_power(std::get<1>(GetParam())); }, work);
    kill();
    ASSERT_TRUE(disk_.remount());
    wait_for_file_clock();
  }
  void lock(const Handle& file) {
    ASSERT_EQ(call(file, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
    token_ = 1;
  }
  void overwrite(const Path& name, std::int64_t offset, std::string_view bytes) const {
    ASSERT_TRUE(write_at(open_file(files() / name, O_WRONLY)->get(), offset, bytes));
  }

  LoopDisk disk_{scratch_.path() / "disk"};
};

TEST_P(PowerCut, AWriteKeepsTheTimeThatWasSeen) {
  const auto seen_time = [&] { return call(root_, PERDURE_OP_STAT, {1}, {"target"}).numbers(5); };
  write(open_old("target", "original"), 0, "answered");
  const std::int64_t seen = seen_time();
  write(open("other"), 0, "later");
  for (int cuts = 0; cuts < 2; ++cuts) {
    wait_for_file_clock();
    cut();
    restart();
    EXPECT_EQ(get("target"), "answered");
    EXPECT_EQ(seen_time(), seen);
  }
}

TEST_P(PowerCut, TheTimeOfItsLastWriteDoesNotBarAHolderFromItsOwnFile) {
  lock(open("lock"));
  const Handle state = open_old("state", "original");
  perform(state, PERDURE_OP_WRITE, {0}, {"answered"});
  commit();
  cut_after("pwritev2", [&] { apply(); });
  restart();
  restart();
  EXPECT_EQ(call(state, PERDURE_OP_TRUNCATE, {4}, {""}).error(), 0);
}

TEST_P(PowerCut, InAHoldersWriteItTakesNeitherThatNorTheLock) {
  for (const std::string old : {"", "one\n"}) {
    const Handle log = open_old(fmt::format("log{}", old.size()), old);
    lock(log);
    perform(log, PERDURE_OP_APPEND, {}, {"two\n"});
    commit();
    cut_after("pwritev2", [&] { apply(); });
    restart();
    EXPECT_EQ(get(fmt::format("log{}", old.size())), old + "two\n");
    EXPECT_THAT(revoked_, IsEmpty());
    EXPECT_THAT(overruled_, IsEmpty());
  }
}

TEST_P(PowerCut, AsAHolderReservesRoomItTakesNoWriteAndNoLock) {
  const Handle log = open_old("log", "");
  lock(log);
  write(log, 0, "answered");
  perform(log, PERDURE_OP_WRITE, {8}, {std::string(8192, 'x')});
  commit();
  cut_after("fallocate", [&] { apply(); });
  restart();
  EXPECT_TRUE(get("log") == "answered" + std::string(8192, 'x'));
  EXPECT_THAT(revoked_, IsEmpty());
}

TEST_P(PowerCut, NorDoesItBeforeTheAnswer) {
  const Handle log = open_old("log", "");
  lock(log);
  perform(log, PERDURE_OP_WRITE, {0}, {"answered"});
  commit();
  wait_for_file_clock();
  apply();
  // The marks may be on another disk, which loses them too.
  if (std::get<0>(GetParam()) == Layout::root_elsewhere) fs::resize_file(folder() / "attempts", 0);
  cut();
  restart();
  EXPECT_EQ(get("log"), "answered");
  EXPECT_THAT(revoked_, IsEmpty());
}

TEST_P(PowerCut, AHoldersWriteThatGivesWayToTheHostsFails) {
  lock(open("lock"));
  perform(open_old("count", "5"), PERDURE_OP_WRITE, {0}, {"6"});
  commit();
  cut();
  put("count", "7");
  restart();
  EXPECT_EQ(get("count"), "7");
  EXPECT_THAT(overruled_, ::testing::ElementsAre(::testing::Property(&kit::Outcome::error, EIO)));
}

TEST_P(PowerCut, EveryKindOfEditIsInTheFileBeforeItsAnswer) {
  const Handle plan = open_old("plan", "old");
  const auto describe = [&] {
    return std::pair(describe_tree(files()), fs::last_write_time(files() / "plan"));
  };
  const std::vector<std::function<kit::Outcome()>> edits{
      [&] { return call(plan, PERDURE_OP_WRITE, {0}, {"new"}); },
      [&] { return call(plan, PERDURE_OP_APPEND, {}, {" plan"}); },
      [&] { return call(plan, PERDURE_OP_TRUNCATE, {5}, {""}); },
      [&] { return call(plan, PERDURE_OP_ALLOCATE, {0, 9}, {}); },
      [&] { return call(plan, PERDURE_OP_SET_MODE, {0600}, {""}); },
      [&] { return call(plan, PERDURE_OP_SET_TIMES, {1, 5, 5}, {""}); }};
  for (const auto& edit : edits) {
    const auto before = describe();
    ASSERT_EQ(edit().error(), 0);
    const auto answered = describe();
    EXPECT_NE(answered, before);
    cut();
    EXPECT_EQ(describe(), answered);
    restart();
  }
}

TEST_P(PowerCut, WhateverTheHostMakesOfAnAnsweredWriteStays) {
  for (const auto& [command, left] : {std::pair("cp -p ../../report .", "original"),
                                      {"cp ../../report .", "original"},
                                      {": > report", ""},
                                      {"touch report", "answered"},
                                      {"chown -R $(id -u) . ../../server/", "answered"},
                                      {"echo ' too' >> report", "answered too\n"}}) {
    const Handle report = open_old("report", "original");
    ASSERT_EQ(call(report, PERDURE_OP_TRUNCATE, {0}, {""}).error(), 0);
    write(report, 0, "answered");
    cut();
    ASSERT_TRUE(shell(fmt::format("cd disk/files && {}", command)));
    restart();
    EXPECT_EQ(get("report"), left) << command;
  }
}

TEST_P(PowerCut, AnUnansweredWriteNeverReplacesTheHostsLaterOne) {
  leave_unanswered(open_old("report", "original"), PERDURE_OP_WRITE, {0}, {"draft"});
  kill();
  cut();
  overwrite("report", 0, "final");
  restart();
  EXPECT_EQ(get("report"), "finalnal");
  EXPECT_THAT(overruled_,
              ::testing::ElementsAre(::testing::Property(&kit::Outcome::effect_unknown, true)));
}

TEST_P(PowerCut, NorDoesAnUnansweredCut) {
  leave_unanswered(open_old("report", "original"), PERDURE_OP_TRUNCATE, {0}, {""});
  sync_disk();
  cut();
  put("report", "final");
  restart();
  EXPECT_EQ(get("report"), "final");
}

TEST_P(PowerCut, AnUnansweredEditThatTheHostHasUndoneIsNotMadeAgain) {
  const auto undo = [&](const std::string& name, std::uint32_t code, Numbers numbers,
                        std::string_view text, std::string_view command) {
    leave_unanswered(open_old(name, "original"), code, numbers, {text});
    sync_disk();
    cut();
    wait_past_death();
    ASSERT_TRUE(shell(fmt::format("cd disk/files && {}", command)));
    const auto undone = tree();
    restart();
    EXPECT_EQ(tree(), undone) << name;
    EXPECT_THAT(std::exchange(overruled_, {}),
                ::testing::ElementsAre(::testing::Property(&kit::Outcome::effect_unknown, true)))
        << name;
  };
  undo("restored", PERDURE_OP_WRITE, {0}, "draft", "cp -p ../../restored .");
  undo("cut", PERDURE_OP_TRUNCATE, {0}, "", "cp -p ../../cut .");
  undo("mode", PERDURE_OP_SET_MODE, {0400}, "", "chmod --reference ../../mode mode");
}

TEST_P(PowerCut, AFileThatTheStartItselfRenamesHasItsBytes) {
  put("out/other", "");
  write(open_old("draft", "original"), 0, "answered");
  perform(root_, PERDURE_OP_RENAME, {0}, {"draft", "out/report"});
  commit();
  cut();
  restart();
  EXPECT_EQ(get("out/report"), "answered");
}

TEST_P(PowerCut, UnansweredAppendsJoinAnotherProgramsInTheSameFile) {
  const Handle log = open_old("log", "one\n");
  const Handle fresh = open("fresh");
  perform(open_old("table", "0123456789"), PERDURE_OP_WRITE, {2}, {"ab"});
  perform(log, PERDURE_OP_APPEND, {}, {"two\n"});
  perform(fresh, PERDURE_OP_APPEND, {}, {"first\n"});
  commit();
  cut_after("pwritev2", [&] { apply(); });
  for (const char* name : {"log", "fresh"})
    std::ofstream(files() / name, std::ios::app) << "theirs\n";
  restart();
  EXPECT_EQ(get("table"), "01ab456789");
  EXPECT_EQ(get("log"), "one\ntheirs\ntwo\n");
  EXPECT_EQ(get("fresh"), "theirs\nfirst\n");
  EXPECT_THAT(overruled_, ::testing::Each(::testing::Property(&kit::Outcome::error, 0)));
}

TEST_P(PowerCut, AWriteToAFileThatTheHostHasChangedSinceIsThereOrFails) {
  for (const auto& [offset, whole] : {std::pair(2, "01ab45XY89"), std::pair(10, "012345XY89ab")}) {
    perform(open_old("table", "0123456789"), PERDURE_OP_WRITE, {offset}, {"ab"});
    commit();
    cut_after("pwritev2", [&] { apply(); });
    overwrite("table", 6, "XY");
    const std::string hosts = get("table");
    restart();
    const auto outcomes = std::exchange(overruled_, {});
    const bool has_failed = !outcomes.empty() && outcomes.back().effect_unknown();
    EXPECT_EQ(get("table"), has_failed ? hosts : whole);
    EXPECT_FALSE(has_failed && hosts == whole);
  }
}

TEST_P(PowerCut, TheHostsEqualAppendIsNotTakenForOneThatWasLost) {
  perform(open_old("log", ""), PERDURE_OP_APPEND, {}, {"parcel\n"});
  commit();
  cut_after("pwritev2", [&] { apply(); });
  std::this_thread::sleep_for(2s);  // A reboot takes longer.
  std::ofstream(files() / "log", std::ios::app) << "parcel\n";
  restart();
  const bool has_failed = !overruled_.empty() && overruled_.back().effect_unknown();
  EXPECT_TRUE(has_failed || get("log") == "parcel\nparcel\n");
}

TEST_P(PowerCut, AnotherProgramsBytesStayEvenIfEachIsAnOldOrANewOne) {
  const Handle counters = open_old("counters", "19 19");
  write(counters, 0, "20");
  write(counters, 3, "20");
  cut();
  overwrite("counters", 0, "10");
  restart();
  EXPECT_EQ(get("counters"), "10 20");
}

TEST_P(PowerCut, ALockedFileNeverGetsPagesOfTwoHistories) {
  const Handle database = open_old("database", std::string(8192, 'o'));
  ASSERT_EQ(call(database, PERDURE_OP_LOCK, {1, 0, F_WRLCK, 0, -1}, {}).error(), 0);
  token_ = 1;
  write(database, 0, "ours");
  perform(database, PERDURE_OP_WRITE, {4096}, {"ours"});
  commit();
  cut();
  const std::string theirs = "host" + std::string(8188, 'o');
  overwrite("database", 0, theirs);
  restart();
  EXPECT_TRUE(get("database") == theirs);
  EXPECT_THAT(revoked_, SizeIs(1));
}

// Each file gets its own edits. Between them the journal commits, pages are written, chores run,
// and the host's clock is stepped.
TEST_P(PowerCut, AloneItNeverCostsAnAnsweredEdit) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  std::vector<Handle> handles;
  std::vector<std::string> expected(12);
  handles.reserve(expected.size());
  for (std::size_t file = 0; file < expected.size(); ++file)
    handles.push_back(open(std::to_string(file)));
  const auto edit = [&](std::size_t file, std::string& bytes) {
    const std::string data(1 + random() % 3000, static_cast<char>('a' + random() % 26));
    const std::size_t offset = random() % (bytes.size() + 500);
    const auto number = static_cast<std::int64_t>(offset);
    if (const auto kind = random() % 8; kind == 0) {
      perform(handles[file], PERDURE_OP_TRUNCATE, {number}, {""});
      bytes.resize(offset);
    } else if (kind < 4) {
      perform(handles[file], PERDURE_OP_APPEND, {}, {data});
      bytes += data;
    } else {
      perform(handles[file], PERDURE_OP_WRITE, {number}, {data});
      bytes.resize(std::max(bytes.size(), offset + data.size()));
      bytes.replace(offset, data.size(), data);
    }
  };
  for (int cuts = 0; cuts < 12; ++cuts) {
    for (auto batches = random() % 25; batches > 0; --batches) {
      files_lead_s = 600 * (static_cast<std::int64_t>(random() % 3) - 1);
      for (auto count = 1 + random() % 4; count > 0; --count) {
        const std::size_t file = random() % expected.size();
        edit(file, expected[file]);
      }
      commit();
      apply();
      const Fd some =
          open_file(files() / std::to_string(random() % expected.size()), O_RDONLY).value();
      if (const auto event = random() % 8; event == 0) {
        ::fsync(some.get());
      } else if (event == 1) {
        ::sync_file_range(some.get(), 0, 4096, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
      } else if (event == 2) {
        run_chores();
      }
    }
    // The server dies in a write that is committed, or with one that is not.
    answer();
    const std::size_t last = random() % expected.size();
    const std::string bytes(5000, '!');
    perform(handles[last], PERDURE_OP_APPEND, {}, {bytes});
    if (cuts % 2 == 0) {
      commit();
      expected[last] += bytes;
      cut_after("pwritev2", [&] { apply(); });
    } else {
      cut();
    }
    restart();
    ASSERT_THAT(overruled_, IsEmpty());
    for (std::size_t file = 0; file < expected.size(); ++file) {
      ASSERT_TRUE(get(std::to_string(file)) == expected[file])
          << "file " << file << ", cut " << cuts;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Disks, PowerCut,
    ::testing::Combine(::testing::Values(Layout::one_disk, Layout::root_elsewhere),
                       ::testing::Values(Keeps::nothing, Keeps::the_journal, Keeps::everything)));

}  // namespace
}  // namespace perdure::testing
