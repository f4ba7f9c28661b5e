// A backup without a write-ahead log, as release 0.1.0 or another SQLite leaves one, is put back
// over a crashed server's folder.

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;

struct MixedFolder : LedgerTest {
  static void copy(const Path& from, const Path& to) {
    fs::copy(from, to, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  MixedFolder() {
    ledger.stop();
    copy(ledger.folder, backup.path());
    fs::remove(backup.path() / "server.db-wal");
    ledger.restart();
  }

  void crash() {
    EXPECT_THAT(life.call(root, transfer(5)), Succeeds());
    world.run_for(10s);
    const ScratchFolder crashed;
    copy(ledger.folder, crashed.path());
    ledger.stop();
    copy(crashed.path(), ledger.folder);
  }

  void expect_refusal() {
    for (int attempt = 0; attempt < 2; ++attempt) {
      const auto started = ledger.try_start();
      ASSERT_FALSE(started);
      EXPECT_THAT(started.error().message, HasSubstr("from another time"));
      EXPECT_FALSE(kit::sqlite::renew_volume(ledger.folder));
    }
  }

  ScratchFolder backup;
};

TEST_F(MixedFolder, IsRefusedAfterTheVeryNextRun) {
  crash();
  copy(backup.path(), ledger.folder);
  expect_refusal();
}

TEST_F(MixedFolder, AndAfterALaterOne) {
  EXPECT_THAT(life.call(root, transfer(50)), Succeeds());
  ledger.restart();
  crash();
  copy(backup.path(), ledger.folder);
  expect_refusal();
}

TEST_F(MixedFolder, ButNotTheCrashedFolderItself) {
  crash();
  ledger.restart();
  EXPECT_THAT(life.call(root, balance("b")), HasNumbers(5));
}

TEST_F(MixedFolder, NorACopyThatWasMadeAgainOnceTheServerHadStopped) {
  const ScratchFolder moved;
  for (int pass = 0; pass < 3; ++pass) {
    EXPECT_THAT(life.call(root, transfer(5)), Succeeds());
    world.run_for(10s);
    if (pass == 0) copy(ledger.folder, moved.path());
  }
  ledger.stop();
  copy(ledger.folder, moved.path());
  copy(moved.path(), ledger.folder);

  ASSERT_TRUE(ledger.try_start());
  ledger.restart();
  EXPECT_THAT(life.call(root, balance("b")), HasNumbers(15));
}

}  // namespace
}  // namespace perdure::testing
