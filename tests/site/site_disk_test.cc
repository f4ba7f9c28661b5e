#include "site/identity/site_disk.h"

#include <gtest/gtest.h>

#include "tests/base/scratch_folder.h"

namespace perdure::site {
namespace {

TEST(SiteDisk, NoSiteIsMadeBelowAListedDiskThatIsNotMounted) {
  const testing::ScratchFolder scratch;
  const Path fstab = scratch.path() / "fstab";
  ASSERT_TRUE(replace_file(fstab, fmt::format("/dev/vda / ext4 defaults 0 1\n"
                                              "/swap none swap sw 0 0\n"
                                              "proc /proc proc defaults 0 0\n"
                                              "#/dev/vdc {0}/old ext4 nofail 0 2\n"
                                              "/dev/vdb {0}/data/ ext4 nofail 0 2\n",
                                              scratch.path().string())));

  EXPECT_FALSE(check_disk_is_mounted(scratch.path() / "data/site.toml", {fstab}));
  EXPECT_FALSE(check_disk_is_mounted(scratch.path() / "data/site/site.toml", {fstab}));
  EXPECT_TRUE(check_disk_is_mounted(scratch.path() / "database/site.toml", {fstab}));
  EXPECT_TRUE(check_disk_is_mounted(scratch.path() / "old/site.toml", {fstab}));
  EXPECT_TRUE(check_disk_is_mounted("/proc/site/site.toml", {fstab}));
}

}  // namespace
}  // namespace perdure::site
