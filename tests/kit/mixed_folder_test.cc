// A backup without a write-ahead log, as release 0.1.0 or another SQLite leaves one, is put back
// over a crashed server's folder.

#include <sqlite3.h>

#include "kit/kit.pb.h"
#include "kit/sqlite/database.h"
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

/// Its database counts no commits.
struct FolderOfFirstRelease : ::testing::Test {
  /// Starts once with each incarnation, and says whether what a crash then leaves opens over the
  /// database as it was before.
  bool log_fits_after(std::initializer_list<int> starts, const Path& database) {
    sqlite3* connection = nullptr;
    EXPECT_EQ(sqlite3_open((live.path() / "server.db").c_str(), &connection), SQLITE_OK);
    std::string script =
        "PRAGMA page_size = 1024; PRAGMA journal_mode = WAL;"
        "CREATE TABLE IF NOT EXISTS kit_identity (id INTEGER PRIMARY KEY, identity BLOB);";
    for (const int incarnation : starts) {
      kit::Identity identity;
      identity.set_name(std::string(150, 'n'));
      identity.set_incarnation(incarnation);
      script += fmt::format("REPLACE INTO kit_identity VALUES (1, x'{}');",
                            to_hex(identity.SerializeAsString()));
    }
    EXPECT_EQ(sqlite3_exec(connection, script.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
    const ScratchFolder crashed;
    fs::copy(live.path() / "server.db-wal", crashed.path());
    fs::copy(database, crashed.path() / "server.db");
    sqlite3_close(connection);
    using kit::sqlite::Database;
    return Database::open(crashed.path() / "server.db", Database::Mode::read_write).has_value();
  }

  ScratchFolder live;
};

TEST_F(FolderOfFirstRelease, IsRefusedIfItsLogLacksARun) {
  const Path own = live.path() / "server.db";
  const Path backup = live.path() / "backup";
  EXPECT_TRUE(log_fits_after({1}, own));
  fs::copy(own, backup);
  EXPECT_TRUE(log_fits_after({2, 3, 4}, backup));
  EXPECT_FALSE(log_fits_after({5}, backup));
  EXPECT_TRUE(log_fits_after({6, 7}, own));
}

}  // namespace
}  // namespace perdure::testing
