#include "base/file.h"

#include <gmock/gmock.h>

#include "base/save_guard.h"
#include "tests/base/scratch_folder.h"

namespace perdure {
namespace {

TEST(File, ReplacingLeavesOnlyTheNewBytes) {
  const testing::ScratchFolder scratch;
  const Path folder = scratch.path() / "a" / "b";
  ASSERT_TRUE(make_folders(folder));

  ASSERT_TRUE(replace_file(folder / "f", "a long old text"));
  ASSERT_TRUE(replace_file(folder / "f", "new"));

  EXPECT_EQ(read_file(folder / "f").value(), "new");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder), {}), 1);
}

TEST(File, ReplacingAsksItsGuardOnceTheDraftIsMade) {
  const testing::ScratchFolder scratch;
  const auto count_files = [&] {
    return std::distance(std::filesystem::directory_iterator(scratch.path()), {});
  };
  ASSERT_TRUE(replace_file(scratch.path() / "f", "old"));

  guard_saves([&]() -> Result<> { return fail(EXDEV, "{} files", count_files()); });
  const Result<> saved = replace_file(scratch.path() / "f", "new");
  guard_saves([] { return Result<>(); });

  ASSERT_FALSE(saved);
  EXPECT_EQ(saved.error().message, "2 files");
  EXPECT_EQ(read_file(scratch.path() / "f").value(), "old");
  EXPECT_EQ(count_files(), 1);
}

TEST(File, AMissingFileIsNamedInTheError) {
  const auto bytes = read_file("/no/such/file");

  ASSERT_FALSE(bytes);
  EXPECT_EQ(bytes.error().code, ENOENT);
  EXPECT_THAT(bytes.error().message, ::testing::HasSubstr("/no/such/file"));
}

}  // namespace
}  // namespace perdure
