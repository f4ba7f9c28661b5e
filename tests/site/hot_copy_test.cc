#include "site/identity/hot_copy.h"

#include <gtest/gtest.h>

#include <ctime>

#include "tests/base/scratch_folder.h"

namespace perdure::site {
namespace {

namespace fs = std::filesystem;

struct HotCopy : ::testing::Test {
  void SetUp() override {
    ASSERT_TRUE(make_folders(original));
    ASSERT_TRUE(mark_running(original));
    if (fs::is_empty(original)) GTEST_SKIP() << "the file system keeps no times of birth";
    await_tick();
  }

  /// Files that are born within one tick of the kernel's clock have the same time.
  static void await_tick() {
    const auto read = [](clockid_t clock) {
      timespec time{};
      ::clock_gettime(clock, &time);
      return std::pair(time.tv_sec, time.tv_nsec);
    };
    for (const auto now = read(CLOCK_REALTIME); read(CLOCK_REALTIME_COARSE) <= now;) {
    }
  }

  testing::ScratchFolder scratch;
  Path original = scratch.path() / "original";
  Path copy = scratch.path() / "copy";
};

TEST_F(HotCopy, AFolderThatCrashedOrWasRenamedIsNone) {
  EXPECT_FALSE(is_hot_copy(original).value());
  fs::rename(original, copy);
  EXPECT_FALSE(is_hot_copy(copy).value());
}

TEST_F(HotCopy, ACopyOfAStoppedNodesFolderIsNone) {
  mark_stopped(original);
  fs::copy(original, copy);
  EXPECT_FALSE(is_hot_copy(copy).value());
}

TEST_F(HotCopy, ACopyOfARunningNodesFolderIsOneUntilItIsMarkedItself) {
  fs::copy(original, copy);
  EXPECT_TRUE(is_hot_copy(copy).value());
  ASSERT_TRUE(mark_running(copy));
  EXPECT_FALSE(is_hot_copy(copy).value());
}

TEST_F(HotCopy, ItShowsWhenItIsUnpackedOverALaterRun) {
  fs::copy(original, copy);
  ASSERT_TRUE(mark_running(original));
  fs::copy(copy, original);
  EXPECT_TRUE(is_hot_copy(original).value());
}

}  // namespace
}  // namespace perdure::site
