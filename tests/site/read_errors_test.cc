// A file that cannot be read must not pass for a missing one.

#include <gtest/gtest.h>

#include "base/presence.h"
#include "site/config/layout.h"
#include "site/identity/hot_copy.h"
#include "site/identity/log_witness.h"
#include "site/identity/manifest.h"
#include "tests/base/scratch_folder.h"

namespace perdure::site {
namespace {

namespace fs = std::filesystem;

struct Unreadable : ::testing::Test {
  /// Makes a link to itself, which can be neither opened nor entered.
  [[nodiscard]] Path spoil(const char* name) const {
    fs::create_symlink(name, scratch.path() / name);
    return scratch.path() / name;
  }

  testing::ScratchFolder scratch;
};

TEST_F(Unreadable, NamesAreErrorsAndMissingOnesAreNot) {
  const Path spoiled = spoil("spoiled");
  const Path missing = scratch.path() / "missing";

  EXPECT_FALSE(is_present(spoiled / "file").has_value());
  EXPECT_FALSE(read_if_present(spoiled).has_value());
  EXPECT_FALSE(list_folder(spoiled).has_value());
  EXPECT_EQ(is_present(spoiled), true);
  EXPECT_EQ(is_present(missing), false);
  EXPECT_FALSE(read_if_present(missing).value().has_value());
  EXPECT_TRUE(list_folder(missing).value().empty());
}

TEST_F(Unreadable, SiteFileIsNotReplaced) {
  const Path file = spoil("site.toml");

  EXPECT_FALSE(read_or_make_site(file, {}));

  EXPECT_TRUE(is_symlink(file));
}

TEST_F(Unreadable, ManifestIsNotBlank) {
  std::ignore = spoil("manifest");

  EXPECT_FALSE(read_manifest(scratch.path()).has_value());
}

TEST_F(Unreadable, NoteOfAWitnessPassesNoLog) {
  EXPECT_FALSE(LogWitness(spoil("last-batch")).has_lost_batches(3, 40).has_value());
}

TEST_F(Unreadable, FolderDoesNotPassForAnOriginal) {
  EXPECT_FALSE(is_hot_copy(spoil("node-0")).has_value());
}

}  // namespace
}  // namespace perdure::site
