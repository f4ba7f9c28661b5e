// Starts on a root that is not there, and with a log that is older than the files.

#include "tests/storage/fixture.h"
#include "tests/storage/loop_disk.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class Root : public StorageTest {
 protected:
  void SetUp() override {
    fs::create_directory(disk_);
    serve(disk_);
    plan_ = open("plan");
    append(plan_, "confirmed");
  }
  /// Leaves an empty folder in its place.
  void take_away(const Path& root) {
    stop();
    fs::rename(root, away_);
    fs::create_directory(root);
  }
  void expect_refusal() {
    const Result<> started = try_restart();
    ASSERT_FALSE(started);
    EXPECT_THAT(started.error().message, HasSubstr("Mount its disk"));
    kill();
  }

  const Path disk_ = scratch_.path() / "disk";
  const Path away_ = scratch_.path() / "away";
  Handle plan_;
};

TEST_F(Root, ThatIsEmptyInsteadIsRefusedUntilItIsBack) {
  take_away(disk_);
  expect_refusal();
  fs::create_directory(disk_ / "lost+found");
  expect_refusal();
  fs::remove_all(disk_);
  fs::rename(away_, disk_);
  restart();
  EXPECT_EQ(read(plan_), "confirmed");
}

TEST_F(Root, ThatACopyOfTheServerLacksIsRefusedUntilItIsCopiedToo) {
  serve();
  put("plan", "confirmed");
  stop();
  ASSERT_TRUE(shell("mv server old && cp -a old server && rm -r server/files"));
  expect_refusal();
  expect_refusal();
  ASSERT_TRUE(shell("cp -a old/files server"));
  restart();
}

TEST_F(Root, WhoseCopyWasCutShortIsRefusedUntilThatIsFinished) {
  serve();
  for (const char* name : {"orders/monday", "orders/tuesday", "plan"}) put(name, "confirmed");
  stop();
  wait_for_file_clock();
  ASSERT_TRUE(shell("mv server old"));
  for (const char* cut :
       {"rm orders/tuesday", "rm -r orders && mkdir lost+found", "truncate -s 4 orders/tuesday",
        "rm orders/tuesday && touch -r ../../old/files/orders orders"}) {
    ASSERT_TRUE(
        shell(fmt::format("rm -rf server && cp -a old server && cd server/files && {}", cut)));
    const Result<> started = try_restart();
    ASSERT_FALSE(started) << cut;
    EXPECT_THAT(started.error().message, HasSubstr("unfinished copy"));
    kill();
  }
  ASSERT_TRUE(shell("cp -a old/files server"));
  restart();
}

TEST_F(Root, SoIsSuchACopyOfAServerThatCrashed) {
  serve();
  put("settings", "the host's");
  ASSERT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0755}, {"drafts"}), 0);
  for (const char* name : {"drafts/monday", "drafts/tuesday", "drafts/new", "drafts/junk"})
    append(open(name), "confirmed");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"drafts/junk"}), 0);
  ASSERT_EQ(ask(PERDURE_OP_RENAME, {0}, {"drafts/new", "drafts/monday"}), 0);
  ASSERT_EQ(ask(PERDURE_OP_RENAME, {0}, {"drafts", "orders"}), 0);
  answer();
  kill();
  wait_for_file_clock();
  ASSERT_TRUE(shell("mv server old"));
  for (const char* cut :
       {"rm orders/tuesday", "rm -r orders", "rm settings", "truncate -s 0 orders/*",
        "rm orders/tuesday && touch -r ../../old/files/orders orders"}) {
    ASSERT_TRUE(
        shell(fmt::format("rm -rf server && cp -a old server && cd server/files && {}", cut)));
    const Result<> started = try_restart();
    ASSERT_FALSE(started) << cut;
    EXPECT_THAT(started.error().message, HasSubstr("unfinished copy"));
    kill();
  }
  for (const char* copier : {"cp -a", "cp -r"}) {
    ASSERT_TRUE(shell(fmt::format("rm -rf server && {} old server", copier)));
    EXPECT_TRUE(try_restart()) << copier;
    kill();
  }
}

TEST_F(Root, SoIsOneThatLacksOnlyWhatTheHostHadAdded) {
  serve();
  wait_for_file_clock();
  put("in/monday/order", "the host's");
  for (int depth = 0; depth < 3; ++depth) run_chores();
  kill();
  wait_for_file_clock();
  ASSERT_TRUE(shell("mv server old && cp -a old server && rm server/files/in/monday/order"));

  EXPECT_FALSE(try_restart());
  kill();
  ASSERT_TRUE(shell("cp -a old/files server"));
  EXPECT_TRUE(try_restart());
}

TEST_F(Root, WhoseOriginalIsInReachMustHaveAllThatWasThereBeforeTheCopy) {
  fs::create_directory(scratch_.path() / "old");
  serve({}, {}, scratch_.path() / "old");
  kill();
  put("in/order", "the host's");
  put("out/report", "the host's");
  wait_for_file_clock();
  ASSERT_TRUE(shell("rm server && cp -a old server && rm server/files/in/order"));

  EXPECT_FALSE(try_restart());
  kill();
  ASSERT_TRUE(shell("cp -a old/files server && touch old/files/out/later"));
  EXPECT_TRUE(try_restart());
}

TEST_F(Root, AWholeCopyAfterACrashMayLackWhatTheHostOrAnUnansweredCallRemoved) {
  serve();
  for (const char* name : {"a", "b", "c"}) append(open(name), "job");
  wait_for_file_clock();
  fs::remove(files() / "a");
  append(open("d"), "job");
  leave_unanswered(root_, PERDURE_OP_REMOVE, {0}, {"b"});
  kill();
  wait_for_file_clock();
  ASSERT_TRUE(shell("mv server old"));
  for (const char* copier : {"cp -a", "cp -r"}) {
    ASSERT_TRUE(shell(fmt::format("rm -rf server && {} old server", copier)));
    EXPECT_TRUE(try_restart()) << copier;
    kill();
  }
}

TEST_F(Root, MayLoseFilesBeforeItIsCopiedAndAfterwardsIfTheOperatorSaysSo) {
  for (const char* name : {"done/job", "logs/day", "cache/page"}) put(name, "bytes");
  stop();
  wait_for_file_clock();
  ASSERT_TRUE(shell("rm disk/done/job && truncate -s 0 disk/logs/day && mv disk old"));
  wait_for_file_clock();
  ASSERT_TRUE(shell("cp -a old disk && rm disk/cache/page"));
  EXPECT_FALSE(try_restart());
  kill();

  ASSERT_TRUE(shell("touch -d yesterday disk/cache"));
  restart();
  EXPECT_EQ(read(plan_), "confirmed");
}

TEST_F(Root, InTheServersOwnFolderIsRefusedToo) {
  serve();
  take_away(files());
  fs::remove(files());
  expect_refusal();
}

TEST_F(Root, ThatIsEmptyInsteadIsServedAfterARebind) {
  take_away(disk_);
  ASSERT_TRUE(start_unadmitted(true));
  restart();
  EXPECT_TRUE(attach(""));
}

TEST_F(Root, UnderAMountPointIsRefusedWhateverItHolds) {
  LoopDisk disk(scratch_.path() / "mount");
  if (!enter_new_mount_namespace() || !disk.make()) GTEST_SKIP() << "mounting needs root";
  fs::create_directory(disk.folder() / "data");
  serve(disk.folder() / "data");
  stop();
  ASSERT_EQ(::umount(disk.folder().c_str()), 0);
  put("stray", "");
  expect_refusal();
}

TEST_F(Root, ThatHasAPastOfItsOwnIsRefused) {
  ASSERT_TRUE(shell("mkdir -p other/deep && echo theirs > other/deep/plan"));
  wait_for_file_clock();
  append(plan_, "!");
  take_away(disk_);
  fs::rename(scratch_.path() / "other", disk_);
  expect_refusal();

  // A copy may be made while starts are being refused, and need not keep times.
  ASSERT_TRUE(shell("rm -r disk && mkdir disk"));
  wait_for_file_clock();
  ASSERT_TRUE(shell("cp -r away copy"));
  expect_refusal();
  fs::rename(scratch_.path() / "copy", disk_);
  restart();
}

TEST_F(Root, MayBeCopiedInTwoPasses) {
  ASSERT_TRUE(shell("cp -a disk copy"));
  wait_for_file_clock();
  append(plan_, "!");
  wait_for_file_clock();
  append(open("other"), "later");
  stop();
  ASSERT_TRUE(shell("cp -a disk/. copy && mv disk old && mv copy disk"));
  restart();
  EXPECT_EQ(read(plan_), "confirmed!");
}

TEST_F(Root, ThatIsADiskWhichWasMadeInTheSameSecondIsRefusedToo) {
  if (!enter_new_mount_namespace() ||
      !shell("export PATH=$PATH:/sbin E2FSPROGS_FAKE_TIME=1000000000; mkdir m && for d in a b; do "
             "mkfs.ext4 -q -I 256 $d 8M >/dev/null; done && mount -o loop b m")) {
    GTEST_SKIP() << "mounting needs root";
  }
  const Path root = scratch_.path() / "m";
  const Hold unmount([&] { ::umount2(root.c_str(), MNT_DETACH); });
  ASSERT_TRUE(shell("echo theirs > m/plan && umount m && mount -o loop a m"));
  wait_for_file_clock();
  serve(root);
  stop();
  ASSERT_TRUE(shell("umount m && mount -o loop b m"));
  expect_refusal();
}

class DiskBelowTheRoot : public StorageTest {
 protected:
  void SetUp() override {
    fs::create_directory(scratch_.path() / "root");
    if (!enter_new_mount_namespace() || !disk_.make()) GTEST_SKIP() << "mounting needs root";
    serve(scratch_.path() / "root");
    plan_ = open("disk/plan");
    append(plan_, "confirmed");
    settle();
  }
  void TearDown() override { kill(); }
  void restart_without_it() {
    kill();
    ASSERT_EQ(::umount(disk_.folder().c_str()), 0);
    restart();
  }
  bool would_wait_to_create(std::string_view path) {
    return would_wait(root_, PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {path});
  }

  LoopDisk disk_{scratch_.path() / "root/disk"};
  Handle plan_;
};

TEST_F(DiskBelowTheRoot, ThatDiesStopsItsServerAndThenHoldsUpOnlyItsOwnCalls) {
  disk_.cut_power(Keeps::everything);
  may_halt_ = true;
  ASSERT_EQ(perform(plan_, PERDURE_OP_READ, {0, 9}, {}).error(), EIO);
  ASSERT_TRUE(has_halted_);

  restart();
  EXPECT_TRUE(would_wait(plan_, PERDURE_OP_READ, {0, 9}, {}));
  EXPECT_TRUE(would_wait_to_create("disk/new"));
  EXPECT_FALSE(would_wait_to_create("new"));

  ASSERT_TRUE(disk_.remount());
  EXPECT_EQ(read(plan_), "confirmed");
}

TEST_F(DiskBelowTheRoot, ThatIsLateHoldsUpOnlyItsOwnCalls) {
  restart_without_it();
  restart();
  EXPECT_TRUE(would_wait_to_create("disk/new"));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_MAKE_FOLDER, {0755}, {"disk/a/b"}));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_ATTACH, {}, {"/disk"}));
  EXPECT_TRUE(would_wait(plan_, PERDURE_OP_APPEND, {}, {"!"}));
  EXPECT_EQ(append(open("elsewhere"), "!"), 0);

  ASSERT_TRUE(shell("mount -o loop root/disk.img root/disk"));
  ASSERT_FALSE(would_wait_to_create("disk/new"));
  EXPECT_EQ(read(plan_), "confirmed");
}

TEST_F(DiskBelowTheRoot, ThatIsLateHasItsLocksTakenAgainOnceItIsMounted) {
  ASSERT_EQ(call(plan_, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  restart_without_it();
  run_chores();
  ASSERT_TRUE(shell("mount -o loop root/disk.img root/disk"));
  run_chores();

  EXPECT_THAT(revoked_, ::testing::IsEmpty());
  EXPECT_FALSE(shell("flock -n root/disk/plan true"));
}

TEST_F(DiskBelowTheRoot, ThatAHolderHasReadIsCheckedBeforeItsChangeElsewhereIsMade) {
  ASSERT_EQ(call(open("lock"), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  token_ = 1;
  ASSERT_EQ(read(plan_), "confirmed");
  perform(open("copy"), PERDURE_OP_WRITE, {0}, {"confirmed"});
  commit();
  restart_without_it();
  run_chores();

  EXPECT_EQ(get("copy"), "");
}

TEST_F(DiskBelowTheRoot, ThatIsLateIsAwaitedThoughItsMountPointHasAnOldFile) {
  kill();
  ASSERT_TRUE(
      shell("umount root/disk && touch root/disk/stray && mount -o loop root/disk.img root/disk"));
  wait_for_file_clock();
  restart();

  restart_without_it();

  EXPECT_TRUE(would_wait_to_create("disk/new"));
  put("disk/new", "");
  EXPECT_FALSE(would_wait_to_create("disk/new"));
}

TEST_F(DiskBelowTheRoot, ThatIsLateIsAwaitedInACopyOfTheRoot) {
  stop();
  ASSERT_TRUE(shell("umount root/disk && mv root old && cp -a old root"));
  restart();
  EXPECT_TRUE(would_wait_to_create("disk/new"));

  ASSERT_TRUE(shell("mount -o loop root/disk.img root/disk"));
  ASSERT_FALSE(would_wait_to_create("disk/new"));
  EXPECT_EQ(read(plan_), "confirmed");
}

TEST_F(DiskBelowTheRoot, MayBeCopiedIntoTheRoot) {
  stop();
  ASSERT_TRUE(shell("cp -a root new && umount root/disk && mv root old && mv new root"));
  restart();
  ASSERT_FALSE(would_wait_to_create("disk/new"));
  EXPECT_EQ(read(plan_), "confirmed");
}

TEST_F(DiskBelowTheRoot, IsNotForgottenForAnError) {
  kill();
  ASSERT_EQ(::umount(disk_.folder().c_str()), 0);
  {
    // Once this is closed, the mount gives ENOTCONN.
    const Result<Fd> fuse = open_file("/dev/fuse", O_RDWR);
    if (!fuse) GTEST_SKIP() << "it needs FUSE";
    const std::string options =
        fmt::format("fd={},rootmode=40000,user_id=0,group_id=0", fuse->get());
    ASSERT_EQ(::mount("dead", disk_.folder().c_str(), "fuse", 0, options.c_str()), 0);
  }
  restart();
  ASSERT_EQ(::umount2(disk_.folder().c_str(), MNT_DETACH), 0);
  EXPECT_TRUE(would_wait_to_create("disk/new"));
}

TEST_F(DiskBelowTheRoot, ThatIsGoneForGoodIsGivenUpOnceItsFolderIsUsed) {
  restart_without_it();
  put("disk/new", "");
  EXPECT_FALSE(would_wait_to_create("disk/new"));
  run_chores();
  fs::remove(files() / "disk/new");
  restart();
  EXPECT_FALSE(would_wait_to_create("disk/new"));
}

class OldCopy : public Root {
 protected:
  /// Copies the server's folder just after this call has committed. The server then goes on.
  void copy_during(const Handle& handle, std::uint32_t code, Numbers numbers, Strings strings) {
    settle();
    ASSERT_EQ(perform(handle, code, numbers, strings).error(), 0);
    commit();
    ASSERT_TRUE(shell("cp -a server copy"));
    apply();
    wait_for_file_clock();
  }
  void put_copy_back() {
    stop();
    ASSERT_TRUE(shell("rm -r server && mv copy server"));
  }
};

TEST_F(OldCopy, ChangesNoFileBeforeItIsAdmitted) {
  copy_during(plan_, PERDURE_OP_WRITE, {0}, {"last week"});
  call(plan_, PERDURE_OP_WRITE, {0}, {"this week"});
  put_copy_back();
  ASSERT_TRUE(start_unadmitted(false));
  EXPECT_EQ(get("plan"), "this week");
}

TEST_F(OldCopy, NorOneOnADiskThatIsMountedWithinItsFolder) {
  serve();
  LoopDisk disk(files() / "disk");
  if (!enter_new_mount_namespace() || !disk.make()) GTEST_SKIP() << "mounting needs root";
  restart();
  const Handle plan = open("disk/plan");
  settle();
  ASSERT_EQ(perform(plan, PERDURE_OP_WRITE, {0}, {"last week"}).error(), 0);
  commit();
  ASSERT_TRUE(shell("mkdir copy && find server -maxdepth 1 -type f -exec cp -a {} copy ';'"));
  apply();
  call(plan, PERDURE_OP_WRITE, {0}, {"this week"});
  stop();
  ASSERT_TRUE(shell("find server -maxdepth 1 -type f -delete && cp -a copy/* server"));

  ASSERT_TRUE(start_unadmitted(false));

  EXPECT_EQ(get("disk/plan"), "this week");
  kill();
}

TEST_F(OldCopy, ChangesNoNewerFileAfterARebind) {
  copy_during(plan_, PERDURE_OP_WRITE, {0}, {"last week"});
  call(plan_, PERDURE_OP_WRITE, {0}, {"this week"});
  put_copy_back();
  ASSERT_TRUE(start_unadmitted(true));
  restart();
  EXPECT_EQ(get("plan"), "this week");
}

TEST_F(OldCopy, ChangesNoNameAfterARebind) {
  copy_during(root_, PERDURE_OP_MAKE_FOLDER, {0755}, {"lock"});
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {1}, {"lock"}), 0);
  run_chores();
  put_copy_back();
  ASSERT_TRUE(start_unadmitted(true));
  restart();
  EXPECT_FALSE(fs::exists(disk_ / "lock"));
}

}  // namespace
}  // namespace perdure::testing
