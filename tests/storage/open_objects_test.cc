// Paths that start from an open object, finding where one is, and reserving room in one.

#include <sys/resource.h>
#include <sys/stat.h>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;

class OpenObjects : public StorageTest {
 protected:
  /// The path that names it from now on.
  std::string hold(const std::string& path) {
    return fmt::format("/@{}", call(root_, PERDURE_OP_OPEN, {O_PATH}, {path}).opened().object());
  }
  auto locate(const Handle& folder, const std::string& path) {
    return call(folder, PERDURE_OP_LOCATE, {}, {path});
  }
};

TEST_F(OpenObjects, ARenameBetweenTwoFoldersReachesThemWhereverTheyAre) {
  fs::create_directories(files() / "in");
  fs::create_directories(files() / "out");
  put("in/plan", "monday");
  const std::string in = hold("in");
  const std::string out = hold("out");
  fs::rename(files() / "in", files() / "in.old");
  fs::rename(files() / "out", files() / "in");

  EXPECT_EQ(call(root_, PERDURE_OP_RENAME, {0}, {in + "/plan", out + "/done"}).error(), 0);

  EXPECT_EQ(get("in/done"), "monday");
  EXPECT_EQ(locate(root_, in).strings(0), "in.old");
}

TEST_P(AnyVolume, MoreThanTheServerMayHaveDescriptorsLeaveItSome) {
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const Hold restore([limit] { ::setrlimit(RLIMIT_NOFILE, &limit); });
  limit.rlim_cur = 256;
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  restart();

  for (int number = 0; number < 100; ++number) {
    put(std::to_string(number), "line");
    ASSERT_EQ(append(open(std::to_string(number)), "line"), 0) << number;
  }
}

TEST_F(OpenObjects, LocatingTellsOfARemovalAndShowsNothingOutsideTheHandlesFolder) {
  fs::create_directories(files() / "mine/job");
  const Handle mine = attach("mine").value();
  const std::string job = hold("mine/job");
  EXPECT_EQ(locate(mine, job).strings(0), "job");

  fs::rename(files() / "mine/job", files() / "secret");
  EXPECT_EQ(locate(mine, job).error(), EXDEV);

  EXPECT_EQ(call(root_, PERDURE_OP_REMOVE, {1}, {"secret"}).error(), 0);
  EXPECT_EQ(locate(root_, job).error(), ENOENT);
}

TEST_P(AnyVolume, ARemovedFolderKeepsItsModeAndSharesItsNumberWithNoOther) {
  const auto status = [&](const std::string& path) {
    return call(root_, PERDURE_OP_STAT, {1}, {path});
  };
  ASSERT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {01550}, {"spool"}), 0);
  const std::string old = fmt::format("/@{}", open("spool", O_PATH).id);
  const kit::Outcome before = status(old);
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {1}, {"spool"}), 0);
  settle();
  EXPECT_EQ(status(old).numbers(0), before.numbers(0));
  EXPECT_EQ(status(old).numbers(1), before.numbers(1));

  for (const std::string life : {"first", "second"}) {
    for (int count = 0; count < 20; ++count) {
      const std::string successor = fmt::format("{}-{}", life, count);
      ASSERT_EQ(ask(PERDURE_OP_MAKE_FOLDER, {0750}, {successor}), 0);
      EXPECT_NE(status(successor).numbers(0), status(old).numbers(0)) << successor;
    }
    restart();
    EXPECT_EQ(status(old).numbers(0), before.numbers(0));
    EXPECT_EQ(status(old).numbers(1), before.numbers(1));
  }
}

TEST_P(AnyVolume, OneThatTheCallerHasNotOpenedCannotBeNamed) {
  put("mine/plan", "");
  const Handle mine = attach("mine").value();
  const std::string path = fmt::format("/@{}", root_.id);

  EXPECT_EQ(call(mine, PERDURE_OP_STAT, {0}, {path}).error(), ENOENT);
  EXPECT_EQ(call(mine, PERDURE_OP_STAT, {0}, {"/@12x"}).error(), EINVAL);
}

TEST_F(OpenObjects, AllocatingTakesBlocksAndNeverShortensOrOverwrites) {
  put("table", "kept");
  const Handle table = open("table");

  EXPECT_EQ(call(table, PERDURE_OP_ALLOCATE, {0, 1 << 20}, {}).error(), 0);
  EXPECT_EQ(call(table, PERDURE_OP_ALLOCATE, {0, 2}, {}).error(), 0);
  EXPECT_EQ(call(table, PERDURE_OP_ALLOCATE, {0, 1LL << 43}, {}).error(), ENOSPC);

  struct stat status{};
  ASSERT_EQ(::stat((files() / "table").c_str(), &status), 0);
  EXPECT_EQ(status.st_size, 1 << 20);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, 1 << 20);
  EXPECT_TRUE(get("table").starts_with("kept"));
}

}  // namespace
}  // namespace perdure::testing
