#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <atomic>

#include "tests/storage/fixture.h"

namespace {
/// The next sync of this inode fails. As on Linux, the one after it succeeds.
std::atomic<ino_t> failing_inode = 0;
}  // namespace

extern "C" int fsync(int fd) {
  struct stat status{};
  if (::fstat(fd, &status) != 0 || status.st_ino != failing_inode) {
    return static_cast<int>(::syscall(SYS_fsync, fd));
  }
  failing_inode = 0;
  failing_inode.notify_all();
  errno = EIO;
  return -1;
}

namespace perdure::testing {
namespace {

class FailedSync : public StorageTest {
 protected:
  void append_and_fail() {
    perform(open("plan"), PERDURE_OP_APPEND, {}, {"ours"});
    commit();
    struct stat status{};
    ASSERT_EQ(::stat((files() / "plan").c_str(), &status), 0);
    failing_inode = status.st_ino;
    apply();
    failing_inode.wait(status.st_ino);
  }
};

TEST_F(FailedSync, IsRedoneEvenIfTheServerStopsBeforeItHearsOfIt) {
  append_and_fail();
  // The cache drops what it could not write.
  lose_bytes("plan", "");

  restart();

  EXPECT_EQ(get("plan"), "ours");
  EXPECT_THAT(overruled_, ::testing::IsEmpty());
}

TEST_F(FailedSync, StopsTheServerAndIsRedoneEvenIfTheFileIsTouched) {
  append_and_fail();
  may_halt_ = true;
  answer();
  ASSERT_TRUE(has_halted_);
  kill();
  wait_for_file_clock();
  put("plan", "");

  restart();

  EXPECT_EQ(get("plan"), "ours");
}

// The disk is a loop device, and the file's block is a hole in its image, for which there is no
// room.
TEST_F(FailedSync, IsMendedEvenIfAnotherProgramTookTheErrorAndTheCacheLooksRight) {
  const Hold unmount([&] {
    kill();
    for (const char* name : {"disk", "back"})
      ::umount2((scratch_.path() / name).c_str(), MNT_DETACH);
  });
  if (!enter_new_mount_namespace() ||
      !shell("mkdir back disk && mount -t tmpfs -o size=9M none back && "
             "mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 back/img 8M >/dev/null 2>&1 && "
             "fallocate -l 8M back/img && mount -o loop back/img disk")) {
    GTEST_SKIP() << "it needs root, loop devices and mkfs.ext4";
  }
  serve(scratch_.path() / "disk");
  put("plan", std::string(4096, '.'));
  {
    const Fd theirs = open_file(files() / "plan", O_RDONLY).value();
    int block = 0;
    ASSERT_EQ(::syncfs(theirs.get()), 0);
    ASSERT_EQ(::ioctl(theirs.get(), FIBMAP, &block), 0);
    ASSERT_TRUE(shell(fmt::format(
        "fallocate -p -o {} -l 4096 back/img && ! cat /dev/zero 2>/dev/null > back/fill",
        block * 4096)));
    leave_unanswered(open("plan"), PERDURE_OP_WRITE, {0}, {"ours"});
    kill();
    ASSERT_NE(::fdatasync(theirs.get()), 0);
  }
  ASSERT_TRUE(shell("rm back/fill"));

  restart();
  stop();

  ASSERT_TRUE(shell("umount disk && mount -o loop back/img disk"));
  EXPECT_EQ(get("plan").substr(0, 5), "ours.");
}

}  // namespace
}  // namespace perdure::testing
