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

TEST_F(DiskIdentities, AnImageOfAMachineHasOtherCards) {
  set("etc/machine-id", "same");
  set("sys/class/net/eth0/device/vendor", "");
  set("sys/class/net/eth0/addr_assign_type", "0");
  set("sys/class/net/eth0/address", "52:54:00:00:00:01");
  set("sys/class/net/lo/addr_assign_type", "0");
  set("sys/class/net/lo/address", "00:00:00:00:00:00");
  const MachineIdentity original = MachineIdentity::read(scratch.path());
  EXPECT_FALSE(original.differs_from(original));
  EXPECT_FALSE(original.differs_from({}));

  set("sys/class/net/eth0/address", "52:54:00:00:00:02");

  EXPECT_TRUE(original.differs_from(MachineIdentity::read(scratch.path())));
}

TEST_F(DiskIdentities, OnADiskWithNoNameAnotherMachinesTokenMayBeACopy) {
  const MachineIdentity here{"here", {"one", "two"}};
  const Path path = scratch.path() / "token";
  for (const auto& [machine, is_other] : {std::pair(R"("here" 1 "two")", false),
                                          {R"("here" 1 "three")", true},
                                          {R"("there" 0)", true}}) {
    set("token", std::string("3 5 token site.toml\nborn 0 0 ") + machine);
    EXPECT_EQ(TokenFile::read(path).value().has_original_elsewhere(path, here), is_other)
        << machine;
  }

  ASSERT_TRUE(TokenFile({.path = path, .site_file = "site.toml"}).write());
  EXPECT_EQ(TokenFile::read(path).value().machine.cards, MachineIdentity::read().cards);
  EXPECT_FALSE(TokenFile::read(path).value().is_copy(path).value());
}

TEST_F(DiskIdentities, ATokenOfTheThirdReleaseIsTakenForTheOriginal) {
  set("token", "3 5 \"/site/ledger-0/token\" \"/site/site.toml\"\nof/a/longer/site.toml\"");

  const TokenFile file = TokenFile::read(scratch.path() / "token").value();

  EXPECT_TRUE(file.holds(5));
  EXPECT_FALSE(file.is_copy(scratch.path() / "token").value());
}

}  // namespace
}  // namespace perdure::kit::external
