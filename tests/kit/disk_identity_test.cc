#include "kit/external/disk_identity.h"

#include <gmock/gmock.h>

#include "kit/external/token_file.h"
#include "tests/base/scratch_folder.h"

namespace perdure::kit::external {
namespace {

/// A folder that is laid out as sysfs is.
class DiskIdentities : public ::testing::Test {
 protected:
  void set(const Path& attribute, const std::string& text) const {
    ASSERT_TRUE(make_folders((scratch.path() / attribute).parent_path()));
    ASSERT_TRUE(replace_file(scratch.path() / attribute, text + "\n"));
  }
  [[nodiscard]] DiskIdentity of(const Path& device) const {
    return identify_device(scratch.path() / device);
  }

  testing::ScratchFolder scratch;
};

TEST_F(DiskIdentities, APartitionHasItsDrivesAndABlankSerialNumberIsNone) {
  set("sda/device/wwid", "naa.5000");
  set("sda/sda1/partition", "1");
  set("vda/serial", "");

  EXPECT_THAT(of("sda/sda1"), ::testing::ElementsAre("naa.5000"));
  EXPECT_THAT(of("vda"), ::testing::IsEmpty());
}

TEST_F(DiskIdentities, AnArrayOutlastsADrive) {
  set("md0/slaves/a/wwid", "one");
  set("md0/slaves/b/wwid", "two");
  const DiskIdentity before = of("md0");

  set("md0/slaves/b/wwid", "three");

  EXPECT_TRUE(is_same_disk(before, of("md0")));
}

TEST_F(DiskIdentities, ASnapshotOfAVolumeIsAnotherDiskAndSoIsAnImageOfItsDrive) {
  for (const auto& [device, volume, drive] :
       {std::tuple("original", "LVM-1", "one"), std::tuple("snapshot", "LVM-2", "one"),
        std::tuple("image", "LVM-1", "two")}) {
    set(Path(device) / "dm/uuid", volume);
    set(Path(device) / "slaves/a/wwid", drive);
  }

  EXPECT_TRUE(is_same_disk(of("original"), of("original")));
  EXPECT_FALSE(is_same_disk(of("original"), of("snapshot")));
  EXPECT_FALSE(is_same_disk(of("original"), of("image")));
}

TEST_F(DiskIdentities, ATokenOfTheThirdReleaseIsTakenForTheOriginal) {
  set("token", "3 5 \"/site/ledger-0/token\" \"/site/site.toml\"\nof/a/longer/site.toml\"");

  const TokenFile file = TokenFile::read(scratch.path() / "token");

  EXPECT_TRUE(file.holds(5));
  EXPECT_FALSE(file.is_copy(scratch.path() / "token"));
}

}  // namespace
}  // namespace perdure::kit::external
