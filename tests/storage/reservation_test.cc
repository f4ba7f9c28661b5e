// The server dies as it reserves room for a write, which has changed the file's time.

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <thread>

#include "tests/storage/death.h"
#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

struct Reservation : StorageTest {
  /// The holder of a lock on `locked` writes to `file`, which has that name.
  void die_in_write(const Handle& locked, const Handle& file) {
    ASSERT_EQ(call(locked, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
    token_ = 1;
    wait_for_file_clock();
    const auto began = std::chrono::file_clock::now();
    lose_what_follows({"fallocate"}, folder() / "traces",
                      [&] { perform(file, PERDURE_OP_WRITE, {0}, {"ours"}); });
    kill();
    // The time that the reservation gave it, and that was not set back.
    std::filesystem::last_write_time(files() / "file", began);
    wait_for_file_clock();
  }
};

TEST_F(Reservation, IsNotTakenForAnotherProgramsWrite) {
  const Handle file = open("file");
  die_in_write(file, file);
  restart();

  EXPECT_THAT(revoked_, ::testing::IsEmpty());
  EXPECT_EQ(call(file, PERDURE_OP_WRITE, {0}, {"ours"}).error(), 0);
}

TEST_F(Reservation, ThatTookLongIsKnownByTheFilesBytes) {
  const Handle file = open("file");
  die_in_write(file, file);
  std::filesystem::last_write_time(files() / "file", std::chrono::file_clock::now() + 20ms);
  restart();

  EXPECT_THAT(revoked_, ::testing::IsEmpty());
}

TEST_F(Reservation, InALargeFileIsKnownByTheTimeOfTheServersDeath) {
  struct statfs system{};
  ASSERT_EQ(::statfs(folder().c_str(), &system), 0);
  if (system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "a write through a mapping sets no time here";
  constexpr int size = 1 << 17;
  put("file", std::string(size, 'a'));
  const Handle file = open("file");
  ASSERT_EQ(call(file, PERDURE_OP_LOCK, {1, 1, F_WRLCK, 0, -1}, {}).error(), 0);
  token_ = 1;
  const auto set_time_late = [&] {
    std::this_thread::sleep_for(30ms);
    ::utimensat(AT_FDCWD, (files() / "file").c_str(), nullptr, 0);
  };

  for (const bool is_written_since : {false, true}) {
    die_after("fallocate", set_time_late,
              [&] { perform(file, PERDURE_OP_WRITE, {size}, {"ours"}); });
    kill();
    wait_for_file_clock();
    if (is_written_since) put("file", std::string(size, 'b'));
    restart();
    EXPECT_EQ(revoked_.size(), is_written_since ? 1 : 0);
  }
}

TEST_F(Reservation, HidesNoLaterWrite) {
  const Handle file = open("file");
  die_in_write(open("lock"), file);
  put("file", "theirs");
  wait_for_file_clock();
  restart();

  EXPECT_EQ(call(file, PERDURE_OP_WRITE, {0}, {"ours"}).error(), EIO);
}

}  // namespace
}  // namespace perdure::testing
