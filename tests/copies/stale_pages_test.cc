// A page from another time passes its own seal, and is still never taken for the present one.

#include <fcntl.h>

#include "tests/copies/pair.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t page_bytes = 1024;

Result<> set_all(Database& database, int value) {
  for (int key = 0; key < 500; ++key)
    database.run("REPLACE INTO counters VALUES (?, ?)", key, value);
  return {};
}

void overwrite(const Path& file, std::size_t at, std::string_view bytes) {
  ASSERT_TRUE(write_at(open_file(file, O_WRONLY)->get(), at, bytes));
}

Result<int> sum_in(const Path& file) {
  const auto database = TRY(Database::open(file, Database::Mode::read_write));
  const auto sum = database->value<int>("SELECT sum(value) FROM counters NOT INDEXED");
  TRY(database->status());
  return sum.value_or(0);
}

struct StalePages : ::testing::Test {
  StalePages() {
    fake_disk() = {};
    serve(1);
    old = read_file(file).value();
  }

  /// A run of the server. Unless it is killed, the main file then has all.
  void serve(int value, bool is_killed = false) const {
    const Writer writer(folder.path(), 1);
    if (value != 0) {
      ASSERT_TRUE(writer.run([&](Database& database) { return set_all(database, value); }));
    }
    ASSERT_THAT(writer.backend().flush(), IsOk());
    if (is_killed) writer.database().skip_checkpoint_at_close();
  }

  void expect_each_is_noticed(int sum) const {
    int noticed = 0;
    for (std::size_t at = 0; at < old.size(); at += page_bytes) {
      const ScratchFolder trial;
      fs::copy(folder.path(), trial.path());
      overwrite(trial.path() / "server.db", at, old.substr(at, page_bytes));
      const Result<int> found = sum_in(trial.path() / "server.db");
      EXPECT_EQ(found.value_or(sum), sum) << "at " << at;
      noticed += found ? 0 : 1;
    }
    EXPECT_GT(noticed, 2);
  }

  ScratchFolder folder;
  const Path file = folder.path() / "server.db";
  const Path table = folder.path() / "server.db-seals";
  std::string old;
};

TEST_F(StalePages, AreNoticed) {
  serve(2);

  expect_each_is_noticed(1000);
}

TEST_F(StalePages, AreNoticedIfAPowerCutHasTakenTheTablesLastCommits) {
  {
    const Writer writer(folder.path(), 1);
    const std::string synced = read_file(table).value();
    ASSERT_TRUE(writer.run([](Database& database) { return set_all(database, 2); }));
    ASSERT_THAT(writer.backend().flush(), IsOk());
    writer.database().skip_checkpoint_at_close();
    ASSERT_TRUE(replace_file(table, synced));
  }
  EXPECT_EQ(sum_in(file), 1000);

  expect_each_is_noticed(1000);
}

TEST_F(StalePages, ATableThatIsDamagedOldOrMissingCondemnsNothingAndIsMadeAgain) {
  const std::string old_table = read_file(table).value();
  serve(2);
  rot(table, 100);
  serve(3);
  ASSERT_TRUE(replace_file(table, old_table));
  serve(4);
  fs::remove(table);
  EXPECT_EQ(sum_in(file), 2000);

  expect_each_is_noticed(2000);
}

TEST_F(StalePages, AreNoticedAfterARunThatHasSealedTheDatabaseAgain) {
  run_in_plain_sqlite(file, "VACUUM");
  {
    const Writer writer(folder.path(), 1);
    old = read_file(file).value();
    ASSERT_TRUE(writer.run([](Database& database) { return set_all(database, 2); }));
    ASSERT_THAT(writer.backend().flush(), IsOk());
  }

  expect_each_is_noticed(1000);
}

TEST_F(StalePages, AWholeBackupIsMerelyOld) {
  serve(2);

  ASSERT_TRUE(replace_file(file, old));

  EXPECT_EQ(sum_in(file), 500);
}

TEST_F(StalePages, ABackupThatAnotherSqliteHasMixedWithALaterLogIsRefused) {
  serve(2);
  serve(0, true);

  ASSERT_TRUE(replace_file(file, old));
  run_in_plain_sqlite(file, "PRAGMA wal_checkpoint(TRUNCATE)");

  EXPECT_THAT(sum_in(file), IsError(EIO, "is damaged"));
}

TEST_F(StalePages, AServerWhoseFileIsOverwrittenConfirmsNothingMore) {
  serve(2);
  const Writer writer(folder.path(), 1);

  overwrite(file, 0, old);

  EXPECT_THAT(writer.run([](Database& database) { return set_all(database, 3); }),
              IsError(EIO, "is damaged"));
}

TEST_F(CopyPair, ACopyWithAStalePageIsNoSourceOfASeeding) {
  std::vector<std::string> versions;
  for (const int value : {1, 2}) {
    ASSERT_TRUE(run([&](Database& database) { return set_all(database, value); }));
    ASSERT_THAT(writer->database().checkpoint(), IsOk());
    versions.push_back(read_file(primary / "server.db").value());
  }
  std::size_t at = versions[0].size() - page_bytes;
  while (versions[0][at] == 0 ||
         versions[0].compare(at, page_bytes, versions[1], at, page_bytes) == 0) {
    at -= page_bytes;
  }

  overwrite(primary / "server.db", at, versions[0].substr(at, page_bytes));

  EXPECT_THAT(reseed_standby(), IsError(EBADMSG, "is damaged"));
}

}  // namespace
}  // namespace perdure::testing
