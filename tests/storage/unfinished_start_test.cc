// A start dies, or waits for a disk, before it has finished the change of a lock's holder.

#include <sys/mount.h>

#include "tests/storage/death.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::Property;

class UnfinishedStart : public StorageTest {
 protected:
  void lock_and_read(std::string_view path) {
    put(path, "5");
    ASSERT_EQ(call(open("lock"), PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
    token_ = 1;
    ASSERT_EQ(read(open(path)), "5");
  }
  void expect_failure() {
    EXPECT_THAT(revoked_, Not(IsEmpty()));
    EXPECT_THAT(overruled_, Contains(Property(&kit::Outcome::error, EIO)));
  }
};

TEST_F(UnfinishedStart, DoesNotLetTheHostsEqualWritePassForTheHolders) {
  lock_and_read("count");
  const Handle log = open("log");
  perform(open("count"), PERDURE_OP_WRITE, {0}, {"6"});
  token_ = 0;
  perform(log, PERDURE_OP_APPEND, {}, {"another caller's"});
  commit();
  kill();
  wait_for_file_clock();
  put("count", "6");

  die_after({"pwritev2"}, nullptr, [&] { restart(); });
  restart();

  expect_failure();

  revoked_.clear();
  lock_and_read("other");
  perform(open("other"), PERDURE_OP_WRITE, {0}, {"6"});
  commit();
  restart();
  EXPECT_THAT(revoked_, IsEmpty()) << "its next lock has nothing to do with that";
}

/// The holder has logged an append on a disk, and the server starts without that.
class LateDisk : public UnfinishedStart {
 protected:
  void SetUp() override {
    if (!enter_new_mount_namespace() ||
        !shell("mkdir -p root/disk && mkfs.ext4 -q disk.img 4M >/dev/null") || !mount()) {
      GTEST_SKIP() << "it needs root, loop devices and mkfs.ext4";
    }
    serve(scratch_.path() / "root");
  }
  void TearDown() override {
    kill();
    unmount();
  }
  [[nodiscard]] bool mount() const { return shell("mount -o loop disk.img root/disk"); }
  void unmount() const { ::umount((scratch_.path() / "root/disk").c_str()); }

  void crash_and_start(std::string_view seen, std::string_view hosts_count, int starts) {
    lock_and_read(seen);
    perform(open("disk/invoices"), PERDURE_OP_APPEND, {}, {"6\n"});
    commit();
    kill();
    put(seen, hosts_count);
    unmount();
    holder_.handle = HandleId{2};
    token_ = 0;
    for (; starts > 0; --starts) restart();
    ASSERT_TRUE(mount());
    run_chores();
    holder_.handle = HandleId{1};
    ask(PERDURE_OP_SPACE, {}, {});  // It waits for the append's answer.
  }
};

TEST_F(LateDisk, GetsTheAppendOfAHolderThatHasMissedNothing) {
  crash_and_start("disk/count", "5", 2);

  EXPECT_EQ(get("disk/invoices"), "6\n");
  EXPECT_THAT(revoked_, IsEmpty());
}

TEST_F(LateDisk, ButNotIfWhatItHasSeenThereHasChanged) {
  crash_and_start("disk/count", "6", 1);

  EXPECT_EQ(get("disk/invoices"), "");
  expect_failure();
}

TEST_F(LateDisk, NorIfAnEarlierStartHasRevokedIt) {
  crash_and_start("count", "6", 2);

  EXPECT_EQ(get("disk/invoices"), "");
  expect_failure();
}

}  // namespace
}  // namespace perdure::testing
