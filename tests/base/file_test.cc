#include "base/file.h"

#include <gmock/gmock.h>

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

TEST(File, AMissingFileIsNamedInTheError) {
  const auto bytes = read_file("/no/such/file");

  ASSERT_FALSE(bytes);
  EXPECT_EQ(bytes.error().code, ENOENT);
  EXPECT_THAT(bytes.error().message, ::testing::HasSubstr("/no/such/file"));
}

}  // namespace
}  // namespace perdure
