// An open file loses its name, in a root that is on another file system than the server's folder.

#include <sys/mount.h>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;

class UnlinkedOnAnotherDisk : public StorageTest {
 protected:
  void SetUp() override {
    if (!enter_new_mount_namespace()) GTEST_SKIP() << "mounting needs root";
    ASSERT_EQ(::mount("none", scratch_.path().c_str(), "tmpfs", 0, "size=192m"), 0);
    fs::create_directory(disk());
  }
  void TearDown() override {
    kill();
    ::umount2(scratch_.path().c_str(), MNT_DETACH);
  }

  [[nodiscard]] Path disk() const { return scratch_.path() / "disk"; }
  void serve_disk(const char* options) {
    ASSERT_EQ(::mount("none", disk().c_str(), "tmpfs", 0, options), 0);
    fs::create_directory(disk() / "root");
    serve(disk() / "root");
  }
  void expect_nothing_left() {
    settle();
    stop();
    EXPECT_THAT(describe_tree(files()), IsEmpty());
    EXPECT_THAT(describe_tree(folder() / "kept"), IsEmpty());
  }
};

TEST_F(UnlinkedOnAnotherDisk, StaysOneWithItsTwinOutsideTheRoot) {
  serve_disk("size=8m");
  const Handle plan = open("plan");
  fs::create_hard_link(files() / "plan", disk() / "twin");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"plan"}), 0);
  stop();
  restart();

  ASSERT_EQ(append(plan, "still one file"), 0);
  EXPECT_EQ(read_file(disk() / "twin").value(), "still one file");
  EXPECT_EQ(call(plan, PERDURE_OP_STAT, {1}, {""}).numbers(2), 1);
  close(plan);
  expect_nothing_left();
}

TEST_F(UnlinkedOnAnotherDisk, HasTheRoomOfTheLargerDiskAndIsSeenByNoCaller) {
  serve_disk("size=512m");
  const Handle scratch = open("scratch");
  append(scratch, "kept");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"scratch"}), 0);
  restart();

  EXPECT_EQ(read(scratch), "kept");
  EXPECT_EQ(call(scratch, PERDURE_OP_ALLOCATE, {0, 200 << 20}, {}).error(), 0);
  EXPECT_EQ(call(scratch, PERDURE_OP_STAT, {1}, {""}).numbers(2), 0);
  EXPECT_EQ(call(root_, PERDURE_OP_LIST, {}, {""}).strings(0), "");
  EXPECT_NE(ask(PERDURE_OP_RENAME, {0}, {".perdure-kept", "seen"}), 0);
  close(scratch);
  expect_nothing_left();
}

TEST_F(UnlinkedOnAnotherDisk, StaysOneWithWhatTheHostHasOpenEvenBelowTheRoot) {
  serve_disk("size=8m");
  fs::create_directory(files() / "below");
  ASSERT_EQ(::mount("none", (files() / "below").c_str(), "tmpfs", 0, "size=8m"), 0);
  for (const char* path : {"spool", "below/spool"}) {
    put(path, "first ");
    const Handle spool = open(path);
    const Fd theirs = open_file(files() / path, O_WRONLY | O_APPEND).value();
    ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {path}), 0);
    restart();
    ASSERT_TRUE(write_all(theirs.get(), "second"));

    EXPECT_EQ(read(spool), "first second");
    EXPECT_NE(ask(PERDURE_OP_STAT, {0}, {"below/.perdure-kept"}), 0);
    close(spool);
  }
  EXPECT_THAT(describe_tree(files() / "below"), IsEmpty());
}

TEST_F(UnlinkedOnAnotherDisk, LeavesNoLinkIfItsRemovalNeverCommits) {
  serve_disk("size=512m");
  open("scratch");
  ASSERT_EQ(perform(root_, PERDURE_OP_REMOVE, {0}, {"scratch"}).error(), 0);
  restart();
  stop();

  EXPECT_THAT(describe_tree(files()), ElementsAre(Key("scratch")));
}

}  // namespace
}  // namespace perdure::testing
