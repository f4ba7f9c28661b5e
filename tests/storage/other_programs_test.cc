// Files that go missing, and names that change, behind the server's back.

#include <fstream>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class MissingFile : public StorageTest {
 protected:
  /// A power cut takes the last write, and the server starts before the folder is mounted.
  void SetUp() override {
    serve();
    put("disk/plan", "");
    plan_ = open("disk/plan");
    append(plan_, "acknowledged");
    fs::resize_file(files() / "disk/plan", 0);
    fs::rename(files() / "disk", away_);
    restart_forgetting_what_was_applied();
    // Other work, which moves the log on.
    append(open("other"), "x");
    for (int count = 0; count < 12; ++count) run_chores();
    restart();
  }

  const Path away_ = scratch_.path() / "away";
  Handle plan_;
};

TEST_F(MissingFile, GetsItsEditsBeforeAHandleReachesIt) {
  fs::rename(away_, files() / "disk");
  EXPECT_EQ(call(plan_, PERDURE_OP_APPEND, {}, {"!"}).numbers(0), 12);
  settle();
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("disk/plan"), "acknowledged!");
}

TEST_F(MissingFile, NeverRevivesAHandleThatItHasFailed) {
  EXPECT_EQ(append(plan_, "first"), ESTALE);
  fs::rename(away_, files() / "disk");
  EXPECT_EQ(append(plan_, "second"), ESTALE);
  restart();
  EXPECT_EQ(read(plan_), "ESTALE");
  close(plan_);
  EXPECT_EQ(read(open("disk/plan")), "acknowledged");
}

TEST_F(MissingFile, GetsItsEditsWhereverACallFindsIt) {
  close(plan_);
  fs::rename(away_, files() / "elsewhere");
  EXPECT_EQ(read(open("elsewhere/plan")), "acknowledged");
}

TEST_F(MissingFile, GetsItsEditsWithNoCallAtAll) {
  fs::rename(away_, files() / "disk");
  settle();
  EXPECT_EQ(get("disk/plan"), "acknowledged");
}

TEST_F(MissingFile, GetsItsEditsAtTheNextStartAndNeverAgain) {
  kill();
  fs::rename(away_, files() / "disk");
  restart();
  EXPECT_EQ(get("disk/plan"), "acknowledged");
  settle();
  lose_bytes("disk/plan", "");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("disk/plan"), "");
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

TEST_F(Overtaken, AfterACrashTheEffectIsUnknown) {
  put("plan", "ours");
  perform(root_, PERDURE_OP_RENAME, {0}, {"plan", "final"});
  commit();
  fs::remove(files() / "plan");
  restart();
  ASSERT_EQ(overruled_.size(), 1);
  EXPECT_EQ(overruled_[0].error(), EIO);
  EXPECT_TRUE(overruled_[0].effect_unknown());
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
  EXPECT_TRUE(voids_replies());

  commit_appends({"c\n"});
  EXPECT_THAT(new_offsets(), ElementsAre(9, 11));
  other_appends("more\n");
  apply();
  EXPECT_FALSE(voids_replies()) << "a shared file's replies are held back instead";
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

TEST_F(SharedLog, ARedoTakesNeitherLaterEditsNorLostPagesForAnotherProgramsBytes) {
  append(log_, "aaa\n");
  append(log_, "bbb\n");
  call(log_, PERDURE_OP_WRITE, {3}, {"X"});
  put("log", std::string("0\naXa\n\0\0b", 9));
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("log"), "0\naXa\nbbb\n");
  EXPECT_THAT(overruled_, IsEmpty());
}

}  // namespace
}  // namespace perdure::testing
