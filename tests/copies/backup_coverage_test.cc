#include <gmock/gmock.h>

#include "backup/coverage.h"
#include "site/config/site_file.h"
#include "tests/base/scratch_folder.h"
#include "volumes/volume_log.h"

namespace perdure::backup {
namespace {

constexpr const char* site_text = R"(version = 1
key = "key"

[[machine]]
name = "a"
rack = "r"
host = "127.0.0.1"
port = 11000
dir = "data"
parts = ["node-0", "names-0", "coordinator-0", "ledger-0"]
)";

/// The logs have a volume of ledger-0 that no names replica has told the backup of.
struct BackupCoverage : ::testing::Test {
  BackupCoverage() { volume.set_id(VolumeId{1, 1}.bytes()); }

  void replicate() {
    volume.mutable_replication()->mutable_settings()->set_name("ledger-0");
    volume.mutable_replication()->mutable_settings()->set_kind("ledger");
  }

  Result<> cover() {
    volumes::Record record = volumes::empty_record();
    *record.add_volumes() = volume;
    store::ShardConfig& config = *manifest.add_logs()->mutable_span()->mutable_config();
    config.set_shard(8);
    config.set_shard_count(8);
    config.set_first_record(record.SerializeAsString());
    return add_omissions(TRY(site::parse_site(site_text, scratch.path() / "site.toml")),
                         TRY(Archive::open_to_write(scratch.path() / "backup")), manifest);
  }

  testing::ScratchFolder scratch;
  volumes::Volume volume;
  Manifest manifest;
};

TEST_F(BackupCoverage, ANewReplicatedServerGetsItsBindingFromTheLog) {
  replicate();

  ASSERT_TRUE(cover());

  ASSERT_EQ(manifest.bindings_size(), 1);
  EXPECT_EQ(manifest.bindings(0).name(), "ledger-0");
  EXPECT_EQ(manifest.bindings(0).volume(), volume.id());
  EXPECT_EQ(manifest.omissions_size(), 0);
}

TEST_F(BackupCoverage, ANewPinnedServerIsNamedAsNotCovered) {
  ASSERT_TRUE(cover());

  ASSERT_EQ(manifest.omissions_size(), 1);
  EXPECT_EQ(manifest.omissions(0).server(), "ledger-0");
}

TEST_F(BackupCoverage, ANameThatStillPassesForRetiredIsWaitedFor) {
  replicate();
  manifest.add_bindings()->set_name("ledger-0");

  const Result<> covered = cover();

  ASSERT_FALSE(covered);
  EXPECT_EQ(covered.error().code, EAGAIN);
}

}  // namespace
}  // namespace perdure::backup
