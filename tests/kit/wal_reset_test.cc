// SQLite's WAL-reset bug needs a commit at one exact moment of another connection's checkpoint.

#include <sqlite3.h>

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

using kit::sqlite::Database;

/// A connection of plain SQLite, as another program has.
class Checkpointer {
 public:
  explicit Checkpointer(const Path& file) {
    EXPECT_EQ(sqlite3_open(file.c_str(), &connection_), SQLITE_OK);
    EXPECT_EQ(sqlite3_exec(connection_, "SELECT * FROM sqlite_schema", nullptr, nullptr, nullptr),
              SQLITE_OK);
    sqlite3_db_config(connection_, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  }
  Checkpointer(const Checkpointer&) = delete;
  Checkpointer& operator=(const Checkpointer&) = delete;
  ~Checkpointer() { sqlite3_close(connection_); }

  /// Calls `meanwhile` once the checkpoint has read the log's header, and before it acts on that.
  /// SQLite drops its mappings there, if the log has changed since the connection last looked.
  void checkpoint(std::function<void()> meanwhile) {
    static std::function<void()> pending;
    pending = std::move(meanwhile);
    sqlite3_file* file = nullptr;
    sqlite3_file_control(connection_, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
    sqlite3_io_methods hooked = *file->pMethods;
    hooked.xUnfetch = [](sqlite3_file*, sqlite3_int64, void*) {
      if (pending) std::exchange(pending, nullptr)();
      return SQLITE_OK;
    };
    const sqlite3_io_methods* own = std::exchange(file->pMethods, &hooked);
    EXPECT_EQ(sqlite3_wal_checkpoint(connection_, "main"), SQLITE_OK);
    file->pMethods = own;
    EXPECT_FALSE(pending);
  }

 private:
  sqlite3* connection_ = nullptr;
};

class WalReset : public ::testing::Test {
 protected:
  WalReset() {
    fake_disk() = {};
    database = Database::open(file, Database::Mode::read_write).value();
    database->script("CREATE TABLE confirmed (number INT); CREATE TABLE filler (bytes BLOB)");
  }

  void fill(int pages) { database->run("INSERT INTO filler VALUES (zeroblob(?))", pages * 1024); }
  [[nodiscard]] std::uintmax_t log_bytes() const { return file_size(Path(file) += "-wal"); }

  ScratchFolder folder;
  Path file = folder.path() / "server.db";
  std::unique_ptr<Database> database;
};

TEST_F(WalReset, ACommitAtTheStartOfAnotherConnectionsCheckpointLosesNoLaterOne) {
  Checkpointer other(file);
  fill(20);
  ASSERT_TRUE(database->checkpoint());

  other.checkpoint([&] { database->run("INSERT INTO confirmed VALUES (7)"); });
  database->run("INSERT INTO confirmed VALUES (70)");
  fill(100);
  ASSERT_TRUE(database->checkpoint(Database::Log::emptied));

  ASSERT_EQ(log_bytes(), 0);
  const auto reader = Database::open(file, Database::Mode::read_only).value();
  EXPECT_EQ(reader->value<int>("SELECT sum(number) FROM confirmed"), 77);
  EXPECT_EQ(reader->value<int>("SELECT count(*) FROM filler"), 2);
  EXPECT_EQ(reader->value<std::string>("PRAGMA integrity_check"), "ok");
}

TEST_F(WalReset, TheLogStillStartsOverBetweenCheckpoints) {
  for (int round = 0; round < 20; ++round) {
    fill(100);
    ASSERT_TRUE(database->checkpoint_apart()());
  }

  EXPECT_LT(log_bytes(), 300 << 10);
}

}  // namespace
}  // namespace perdure::testing
