// What is in the files themselves after a power cut, with no help from the server's log.

#include "tests/storage/fixture.h"
#include "tests/storage/loop_disk.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;

class OwnDisk : public StorageTest {
 protected:
  void SetUp() override {
    if (!enter_new_mount_namespace() || !disk_.make()) {
      GTEST_SKIP() << "a true power cut needs root, loop devices and mkfs.ext4";
    }
    serve(disk_.folder());
  }
  void TearDown() override { kill(); }

  /// Opens "draft", which is also named "plan".
  Handle open_one_of_two_names() {
    put("plan", "old ");
    fs::create_hard_link(files() / "plan", files() / "draft");
    ::syncfs(open_file(files(), O_RDONLY)->get());
    return open("draft");
  }
  void cut() {
    disk_.cut_power(Keeps::nothing);
    kill();
    ASSERT_TRUE(disk_.remount());
  }

  LoopDisk disk_{scratch_.path() / "disk"};
};

TEST_F(OwnDisk, StopsItsServerIfItLosesPowerAloneAndFailsACall) {
  put("plan", "theirs");
  const Handle plan = open("plan", O_RDONLY);
  disk_.cut_power(Keeps::everything);
  may_halt_ = true;

  ASSERT_EQ(perform(plan, PERDURE_OP_READ, {0, 6}, {}).error(), EIO);

  EXPECT_TRUE(has_halted_);
}

TEST_F(OwnDisk, HasAFileThatWasSyncedThroughAnyHandle) {
  append(open("plan"), "result");
  ASSERT_EQ(call(open("plan", O_RDONLY), PERDURE_OP_SYNC, {}, {}).error(), 0);
  cut();
  EXPECT_EQ(get("plan"), "result");
}

TEST_F(OwnDisk, HasWhatAnotherProgramWroteOnceACallerHasSyncedIt) {
  put("plan", "theirs");
  ASSERT_EQ(call(open("plan", O_RDONLY), PERDURE_OP_SYNC, {}, {}).error(), 0);
  cut();
  EXPECT_EQ(get("plan"), "theirs");
}

TEST_F(OwnDisk, HasAnotherProgramsNamesOnceACallerHasSyncedTheirFolder) {
  put("in/plan", "");
  ASSERT_EQ(call(open("in", O_RDONLY), PERDURE_OP_SYNC, {}, {}).error(), 0);
  cut();
  EXPECT_EQ(get("in/plan"), "");
}

TEST_F(OwnDisk, HasAWriteThatSharedItsBatchWithTheSync) {
  const Handle plan = open("plan");
  perform(plan, PERDURE_OP_APPEND, {}, {"result"});
  ASSERT_EQ(call(plan, PERDURE_OP_SYNC, {}, {}).error(), 0);
  cut();
  EXPECT_EQ(get("plan"), "result");
}

TEST_F(OwnDisk, HasEveryFileAfterASyncOfAll) {
  const Handle one = open("one");
  const Handle two = open("two");
  append(one, "1");
  append(two, "2");
  put("theirs", "3");
  ASSERT_EQ(ask(PERDURE_OP_SYNC, {1}, {}), 0);
  cut();
  EXPECT_EQ(get("one") + get("two") + get("theirs"), "123");
}

TEST_F(OwnDisk, NeedsNoRedoOfWhatWasSynced) {
  const Handle plan = open("plan");
  append(plan, "result");
  ASSERT_EQ(call(plan, PERDURE_OP_SYNC, {}, {}).error(), 0);
  cut();
  lose_bytes("plan", "");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("plan"), "");
}

TEST_F(OwnDisk, HasUnderAnotherNameWhatWasWrittenBeforeOneWasRemoved) {
  const Handle draft = open_one_of_two_names();
  append(draft, "and new");
  close(draft);
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"draft"}), 0);
  ASSERT_EQ(ask(PERDURE_OP_STAT, {0}, {"draft"}), ENOENT);
  cut();
  restart();
  EXPECT_EQ(get("plan"), "old and new");
}

TEST_F(OwnDisk, HasUnderAnotherNameWhatWasWrittenAfterOneWasRemoved) {
  const Handle draft = open_one_of_two_names();
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"draft"}), 0);
  append(draft, "and new");
  cut();
  restart();
  EXPECT_EQ(get("plan"), "old and new");
}

TEST_F(OwnDisk, NeverHasACallersBytesUnderARealSetIdBit) {
  put("tool", "original");
  ASSERT_EQ(::chmod((files() / "tool").c_str(), 06755), 0);
  const Handle tool = open("tool");
  ::syncfs(open_file(files(), O_RDONLY)->get());
  ASSERT_EQ(call(tool, PERDURE_OP_WRITE, {0}, {"replaced"}).error(), 0);
  cut();
  restart();
  EXPECT_EQ(describe_tree(files()).at("tool"), "mode 100755, 1 links: replaced");
}

}  // namespace
}  // namespace perdure::testing
