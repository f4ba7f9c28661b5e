#include "site/identity/mount_watch.h"

#include <gtest/gtest.h>

#include <fstream>

namespace perdure::site {
namespace {

TEST(FileWatch, OutlastsALinkOnTheWayButNotItsFolder) {
  std::string name = ::testing::TempDir() + "watch-XXXXXX";
  ASSERT_NE(::mkdtemp(name.data()), nullptr);
  const Path top = name;
  std::filesystem::create_directory(top / "folder");
  std::filesystem::create_directory_symlink("folder", top / "link");
  const std::ofstream file(top / "folder/lock");
  FileWatch watch(top / "link/lock");

  std::filesystem::rename(top / "link", top / "other-link");
  EXPECT_FALSE(watch.has_gone());
  std::filesystem::rename(top / "folder", top / "other-folder");
  EXPECT_TRUE(watch.has_gone());
  std::filesystem::remove_all(top);
}

}  // namespace
}  // namespace perdure::site
