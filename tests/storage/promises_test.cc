// The promise not to refuse the next bytes of a burst of writes.

#include <sys/mount.h>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

using ::testing::ElementsAre;

TEST_P(AnyVolume, PromisesOnlyWhileRoomIsAmpleAndThenWaitsRatherThanRefuses) {
  const Path disk = scratch_.path() / "disk";
  std::filesystem::create_directory(disk);
  if (!enter_new_mount_namespace() || ::mount("tmpfs", disk.c_str(), "tmpfs", 0, "size=2g") != 0) {
    GTEST_SKIP() << "a disk of its own needs the right to mount";
  }
  const Hold unmount([&] { ::umount2(disk.c_str(), MNT_DETACH); });
  const auto resize = [&](const char* size) {
    return ::mount("", disk.c_str(), "", MS_REMOUNT, size);
  };
  serve({}, {}, disk);
  const Handle file = open("file");
  const auto write = [&](std::int64_t offset, int promise) {
    return call(file, PERDURE_OP_WRITE, {offset, promise}, {"x"});
  };
  EXPECT_THAT(write(0, 0).numbers(), ElementsAre(1));
  EXPECT_THAT(write(1, PERDURE_WRITE_WANTS_PROMISE).numbers(), ElementsAre(2, 4 << 20));

  ASSERT_EQ(resize("size=64m"), 0);
  EXPECT_TRUE(would_wait(file, PERDURE_OP_WRITE, {2, PERDURE_WRITE_IS_PROMISED}, {"x"}));
  EXPECT_FALSE(would_wait(file, PERDURE_OP_WRITE, {2, PERDURE_WRITE_WANTS_PROMISE}, {"x"}));

  ASSERT_EQ(resize("size=512m"), 0);
  EXPECT_THAT(write(2, PERDURE_WRITE_IS_PROMISED).numbers(), ElementsAre(3));
}

TEST_P(AnyVolume, ANewGuardEndsABurstBeforeItRefusesAnyWrite) {
  const Path disk = scratch_.path() / "disk";
  std::filesystem::create_directory(disk);
  if (!enter_new_mount_namespace() || ::mount("tmpfs", disk.c_str(), "tmpfs", 0, "size=2g") != 0) {
    GTEST_SKIP() << "a disk of its own needs the right to mount";
  }
  const Hold unmount([&] { ::umount2(disk.c_str(), MNT_DETACH); });
  serve({}, {}, disk);
  stopped_clock_ = stopped_running_time_ = 1h;
  const Handle file = open("file");
  const auto guard_would_wait = [&, mapper = ProcessId::random()] {
    const Hold restore(
        [&, writer = std::exchange(holder_.process, mapper)] { holder_.process = writer; });
    return would_wait(file, PERDURE_OP_GUARD, {4096}, {});
  };
  const auto write = [&](std::int64_t offset, int promise) {
    return call(file, PERDURE_OP_WRITE, {offset, promise}, {"x"});
  };
  ASSERT_THAT(write(0, PERDURE_WRITE_WANTS_PROMISE).numbers(), ElementsAre(1, 4 << 20));

  EXPECT_TRUE(guard_would_wait());
  stopped_clock_ = 48h;
  EXPECT_THAT(write(1, PERDURE_WRITE_IS_PROMISED).numbers(), ElementsAre(2));
  EXPECT_TRUE(guard_would_wait());
  EXPECT_THAT(write(2, PERDURE_WRITE_WANTS_PROMISE).numbers(), ElementsAre(3));
  EXPECT_FALSE(guard_would_wait());
}

TEST_F(StorageTest, AWriteOverSharedBlocksThatOnlyPartlyFitsHasNoEffect) {
  const Path disk = scratch_.path() / "disk";
  if (!enter_new_mount_namespace() ||
      !shell("PATH=$PATH:/sbin; mkdir disk && truncate -s 300M xfs && mkfs.xfs -qK xfs && "
             "mount -o loop xfs disk")) {
    GTEST_SKIP() << "it needs root, loop devices and XFS";
  }
  const Hold unmount([&] { ::umount2(disk.c_str(), MNT_DETACH); });
  serve(disk);
  const std::string old(1 << 20, 'o');
  put("file", old);
  const Handle file = open("file");
  ASSERT_TRUE(
      shell("cd disk && cp --reflink=always file clone && fallocate -pl 4096 clone && "
            "sync -f . && "
            "fallocate -l $(($(stat -fc '%a * %S' .) - 600 * 1024)) filler"));

  EXPECT_EQ(call(file, PERDURE_OP_WRITE, {0}, {std::string(old.size(), 'n')}).error(), ENOSPC);

  EXPECT_TRUE(get("file") == old);
}

TEST_F(StorageTest, AnOverwriteOnBtrfsThatOnlyPartlyFitsHasNoEffect) {
  const Path disk = scratch_.path() / "disk";
  if (!enter_new_mount_namespace() ||
      !shell("PATH=$PATH:/sbin; mkdir disk && truncate -s 300M btrfs && mkfs.btrfs -qK btrfs && "
             "mount -o loop btrfs disk")) {
    GTEST_SKIP() << "it needs root, loop devices and Btrfs";
  }
  const Hold unmount([&] { ::umount2(disk.c_str(), MNT_DETACH); });
  serve(disk);
  const std::string old(1 << 20, 'o');
  put("file", old);
  const Handle file = open("file");
  ASSERT_TRUE(
      shell("cd disk && head -c 600K /dev/zero > last && sync -f . && for turn in 1 2 3; do "
            "dd if=/dev/zero of=filler-$turn bs=64k 2>/dev/null; sync -f .; done; "
            "rm last && sync -f ."));

  EXPECT_EQ(call(file, PERDURE_OP_WRITE, {0}, {std::string(old.size(), 'n')}).error(), ENOSPC);

  EXPECT_TRUE(get("file") == old);
}

TEST_F(StorageTest, APromisedWriteIsPutBackIfItsRoomIsTakenAfterItsCommit) {
  const Path disk = scratch_.path() / "disk";
  std::filesystem::create_directory(disk);
  if (!enter_new_mount_namespace() || ::mount("tmpfs", disk.c_str(), "tmpfs", 0, "size=2g") != 0) {
    GTEST_SKIP() << "a disk of its own needs the right to mount";
  }
  const Hold unmount([&] { ::umount2(disk.c_str(), MNT_DETACH); });
  serve(disk);
  const Handle file = open("file");
  const std::string bytes(512 << 10, 'x');
  ASSERT_EQ(perform(file, PERDURE_OP_WRITE, {0, PERDURE_WRITE_IS_PROMISED}, {bytes}).error(), 0);
  commit();

  ASSERT_EQ(::mount("", disk.c_str(), "", MS_REMOUNT, "size=64k"), 0);
  apply();
  ASSERT_EQ(::mount("", disk.c_str(), "", MS_REMOUNT, "size=2g"), 0);
  answer();

  EXPECT_THAT(overruled_, ElementsAre(::testing::Property(&kit::Outcome::error, 0)));
  EXPECT_EQ(call(file, PERDURE_OP_WRITE, {0, PERDURE_WRITE_IS_PROMISED}, {bytes}).error(), 0);
  EXPECT_EQ(get("file"), bytes);
}

}  // namespace
}  // namespace perdure::testing
