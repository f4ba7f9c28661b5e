// Files that go missing, and names that change, behind the server's back.

#include <sys/file.h>
#include <sys/resource.h>

#include <fstream>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// The host acts between a change's commit and its system call.
class RacingHost : public StorageTest {
 protected:
  kit::Outcome race(std::uint32_t code, Numbers numbers, Strings strings,
                    std::string_view command) {
    kit::Outcome outcome = perform(root_, code, numbers, strings);
    commit();
    EXPECT_TRUE(shell(fmt::format("cd server/files && {}", command)));
    apply();
    answer();
    EXPECT_THAT(overruled_, IsEmpty());
    return outcome;
  }
};

TEST_F(RacingHost, AChangeIsMadeInTheFolderThatItsCallFound) {
  put("in/old", "ours");
  const Handle made = handle_of(
      race(PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {"in/new"}, "mv in monday && mkdir in"));
  EXPECT_EQ(append(made, "result"), 0);
  EXPECT_EQ(get("monday/new"), "result");

  race(PERDURE_OP_RENAME, {0}, {"monday/new", "monday/old"},
       "mv monday past && mkdir monday && printf theirs >monday/old");
  EXPECT_EQ(get("past/old"), "result");
  EXPECT_EQ(get("monday/old"), "theirs");
}

TEST_F(RacingHost, ANameThatIsReplacedIsNeverMissing) {
  constexpr auto replace = "printf newer >draft && mv draft latest";
  put("latest", "older");
  race(PERDURE_OP_RENAME, {0}, {"latest", "taken"}, replace);
  EXPECT_EQ(get("taken"), "newer");

  put("latest", "older");
  race(PERDURE_OP_REMOVE, {0}, {"latest"}, replace);
  EXPECT_FALSE(fs::exists(files() / "latest"));
}

TEST_F(RacingHost, ANewFileMayBeMovedBeforeItsFirstUse) {
  fs::create_directory(files() / "in");
  const Handle result = open("in/result");
  answer();
  fs::rename(files() / "in", files() / "monday");

  EXPECT_EQ(append(result, "42"), 0);
  EXPECT_EQ(get("monday/result"), "42");
}

TEST_F(RacingHost, ItGetsTheLockOfARemovedFileOnlyOnceThatShowsNoLink) {
  const Handle lock = open("lock");
  ASSERT_EQ(call(lock, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  const Fd theirs = open_file(files() / "lock", O_RDONLY).value();
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"lock"}), 0);
  ASSERT_EQ(call(lock, PERDURE_OP_LOCK, {1, 1, F_UNLCK, 0, -1}, {}).error(), 0);
  EXPECT_EQ(::flock(theirs.get(), LOCK_EX | LOCK_NB), -1);

  close(lock);
  EXPECT_EQ(::flock(theirs.get(), LOCK_EX | LOCK_NB), 0);
  struct stat status{};
  ASSERT_EQ(::fstat(theirs.get(), &status), 0);
  EXPECT_EQ(status.st_nlink, 0);
}

TEST_F(RacingHost, ItWaitsForThatLockAsLongAsACallerKeepsTheFileOpen) {
  const Handle spool = open("spool");
  const Fd theirs = open_file(files() / "spool", O_WRONLY).value();
  ASSERT_EQ(call(spool, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"spool"}), 0);
  ASSERT_EQ(call(spool, PERDURE_OP_LOCK, {1, 1, F_UNLCK, 0, -1}, {}).error(), 0);

  run_chores();
  std::this_thread::sleep_for(11s);
  run_chores();

  EXPECT_EQ(::flock(theirs.get(), LOCK_EX | LOCK_NB), -1);
  ASSERT_TRUE(write_all(theirs.get(), "theirs"));
  EXPECT_EQ(read(spool), "theirs");
  close(spool);
  EXPECT_EQ(::flock(theirs.get(), LOCK_EX | LOCK_NB), 0);
}

TEST_F(StorageTest, LocksLeaveDescriptorsForOtherCalls) {
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit few{256, usual.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &few), 0);
  const Hold restore([&] { ::setrlimit(RLIMIT_NOFILE, &usual); });
  restart();

  int error = 0;
  for (int count = 0; error == 0; ++count)
    error = call(open(std::to_string(count)), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error();

  EXPECT_EQ(error, ENOLCK);
  EXPECT_EQ(append(open("neighbour"), "goes on"), 0);
}

using MissingFile = StorageTest;

TEST_F(MissingFile, IsFoundInAFolderNearby) {
  put("spool/in/order", "a-17");
  const Handle order = open("spool/in/order");
  kill();
  fs::create_directories(files() / "spool/done/monday");
  fs::rename(files() / "spool/in/order", files() / "spool/done/monday/17");

  restart();

  EXPECT_EQ(read(order), "a-17");
}

TEST_F(MissingFile, NeverRevivesAHandleThatItHasFailed) {
  put("disk/plan", "");
  const Handle plan = open("disk/plan");
  append(plan, "acknowledged");
  kill();
  fs::rename(files() / "disk", scratch_.path() / "away");
  restart();
  EXPECT_EQ(append(plan, "first"), ESTALE);
  fs::rename(scratch_.path() / "away", files() / "disk");
  EXPECT_EQ(append(plan, "second"), ESTALE);
  restart();
  EXPECT_EQ(read(plan), "ESTALE");
  close(plan);
  EXPECT_EQ(read(open("disk/plan")), "acknowledged");
}

TEST_F(MissingFile, LeavesTheEffectOfAnUnansweredEditUnknown) {
  leave_unanswered(open("plan"), PERDURE_OP_APPEND, {}, {"ours"});
  kill();
  fs::rename(files() / "plan", scratch_.path() / "away");
  restart();
  ASSERT_EQ(overruled_.size(), 1);
  EXPECT_TRUE(overruled_[0].effect_unknown());
}

class Overtaken : public StorageTest {
 protected:
  /// Lets another program act between a call's commit and its apply. Gives the final error.
  int race(std::uint32_t code, Numbers numbers, Strings strings,
           const std::function<void()>& other) {
    EXPECT_EQ(perform(root_, code, numbers, strings).error(), 0);
    commit();
    other();
    apply();
    run_chores();
    if (overruled_.size() != 1) return -1;
    EXPECT_FALSE(overruled_[0].effect_unknown());
    return std::exchange(overruled_, {})[0].error();
  }
};

TEST_F(Overtaken, ACallIsToldThatItsNameWasTaken) {
  put("plan", "ours");
  EXPECT_EQ(race(PERDURE_OP_MAKE_FOLDER, {0755}, {"lock"}, [&] { put("lock/theirs", ""); }),
            EEXIST);
  EXPECT_EQ(race(PERDURE_OP_LINK, {}, {"plan", "a"}, [&] { put("a", "theirs"); }), EEXIST);
  EXPECT_EQ(race(PERDURE_OP_SYMLINK, {}, {"b", "plan"},
                 [&] { fs::create_symlink("plan", files() / "b"); }),
            EEXIST);
  EXPECT_EQ(race(PERDURE_OP_RENAME, {RENAME_NOREPLACE}, {"plan", "c"}, [&] { put("c", "theirs"); }),
            EEXIST);
  EXPECT_EQ(race(PERDURE_OP_REMOVE, {0}, {"a"}, [&] { fs::remove(files() / "a"); }), ENOENT);
  EXPECT_EQ(get("c"), "theirs");
}

TEST_F(Overtaken, ACreateRunsAgain) {
  EXPECT_EQ(race(PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {"log"}, [&] { put("log", ""); }), 0);
}

TEST_F(Overtaken, AFailedRenameLeavesBothFilesWithTheirHandles) {
  put("in/new", "new");
  put("plan", "old");
  const Handle source = open("in/new");
  const Handle target = open("plan");
  EXPECT_EQ(race(PERDURE_OP_RENAME, {0}, {"in/new", "plan"},
                 [&] { fs::rename(files() / "in/new", files() / "in/taken"); }),
            ENOENT);
  restart();
  EXPECT_EQ(read(source), "new");
  EXPECT_EQ(append(target, "er"), 0);
  EXPECT_EQ(describe_tree(files()).at("plan"), "mode 100644, 1 links: older");
  EXPECT_THAT(describe_tree(folder() / "kept"), IsEmpty());
}

TEST_F(Overtaken, AfterACrashTheEffectIsUnknownOnlyIfTheMarksAreLost) {
  for (const bool has_marks : {true, false}) {
    put("plan", "ours");
    perform(root_, PERDURE_OP_RENAME, {0}, {"plan", "final"});
    commit();
    fs::remove(files() / "plan");
    has_marks ? restart() : restart_forgetting_what_was_applied();
    ASSERT_EQ(overruled_.size(), 1);
    EXPECT_EQ(overruled_[0].error(), has_marks ? ENOENT : EIO);
    EXPECT_EQ(std::exchange(overruled_, {})[0].effect_unknown(), !has_marks);
  }
}

TEST_F(Overtaken, NothingIsRedoneInABareMountPoint) {
  fs::create_directory(files() / "disk");
  perform(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {"disk/plan"});
  commit();
  fs::rename(files() / "disk", scratch_.path() / "away");
  fs::create_directory(files() / "disk");
  restart();
  EXPECT_THAT(describe_tree(files() / "disk"), IsEmpty());
  ASSERT_EQ(overruled_.size(), 1);
  EXPECT_TRUE(overruled_[0].effect_unknown());
}

TEST_F(Overtaken, AnAnsweredChangeIsNeverMadeAgain) {
  open("report");
  run_chores();
  fs::remove(files() / "report");
  restart_forgetting_what_was_applied();
  EXPECT_THAT(describe_tree(files()), IsEmpty());
  EXPECT_THAT(overruled_, IsEmpty());
}

class SharedLog : public StorageTest {
 protected:
  void SetUp() override {
    serve();
    log_ = open("log");
    append(log_, "0\n");
  }
  void commit_appends(Strings lines) {
    for (const std::string_view line : lines) perform(log_, PERDURE_OP_APPEND, {}, {line});
    commit();
  }
  void other_appends(std::string_view line) {
    std::ofstream(files() / "log", std::ios::app) << line;
  }
  std::vector<std::int64_t> new_offsets() {
    std::vector<std::int64_t> offsets;
    for (const kit::Outcome& outcome : std::exchange(overruled_, {})) {
      offsets.push_back(outcome.numbers(0));
    }
    return offsets;
  }

  Handle log_;
};

TEST_F(SharedLog, AnAppendBetweenACommitAndItsApplyIsKept) {
  commit_appends({"a\n", "b\n"});
  other_appends("theirs\n");
  apply();

  commit_appends({"c\n"});
  EXPECT_THAT(new_offsets(), ElementsAre(9, 11));
  other_appends("more\n");
  apply();
  commit_appends({"d\n"});
  EXPECT_THAT(new_offsets(), ElementsAre(18));

  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("log"), "0\ntheirs\na\nb\nmore\nc\nd\n");
}

TEST_F(SharedLog, AnAppendThatMovedJustBeforeACrashIsNotMadeTwice) {
  commit_appends({"a\n", "a\n"});
  other_appends("theirs\n");
  apply();
  other_appends("more\n");
  restart();
  EXPECT_EQ(get("log"), "0\ntheirs\na\na\nmore\n");
  EXPECT_THAT(new_offsets(), ElementsAre(9, 11));
}

TEST_F(SharedLog, AnAppendWhileTheServerIsDownIsKept) {
  commit_appends({"aaa\n", "aa\n"});
  other_appends("x\n");
  restart();
  EXPECT_EQ(get("log"), "0\nx\naaa\naa\n");
  EXPECT_THAT(new_offsets(), ElementsAre(4, 8));
}

TEST_F(SharedLog, ARedoDoesNotTakeLostPagesForAnotherProgramsBytes) {
  commit_appends({"aaa\n", "bbb\n"});
  put("log", std::string("0\na\0a\n\0\0b", 9));
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("log"), "0\naaa\nbbb\n");
  EXPECT_THAT(overruled_, IsEmpty());
}

}  // namespace
}  // namespace perdure::testing
