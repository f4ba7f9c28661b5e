// A statement that is confirmed does the same when it is run again after a crash.

#include "tests/copies/writer.h"

namespace perdure::testing {
namespace {

struct LoggedStatements : ::testing::Test {
  Result<> run(const std::function<void(Database&)>& statements) const {
    return writer->run([&](Database& database) {
      statements(database);
      return Result<>();
    });
  }

  void crash() {
    writer.reset();
    writer.emplace(folder.path(), 1);
  }

  [[nodiscard]] std::optional<std::int64_t> value(std::string_view query) const {
    return writer->database().value<std::int64_t>(query);
  }

  ScratchFolder folder;
  std::optional<Writer> writer{std::in_place, folder.path(), 1};
};

TEST_F(LoggedStatements, MayEndWithBlanksAndComments) {
  ASSERT_TRUE(run([](Database& database) {
    database.defer("INSERT INTO counters VALUES (?, 1);\n  ", 1);
    database.run("INSERT INTO counters VALUES (2, 1); -- the second\n;");
  }));

  crash();

  EXPECT_EQ(value("SELECT count(*) FROM counters;\n"), 2);
}

TEST(DeferredStatements, ThatCannotRunAreNeverConfirmed) {
  for (const char* sql : {"INSERT INTO missing VALUES (?)", "DELETE FROM kit_fences",
                          "DELETE FROM kit_fences WHERE shard = ?; DELETE FROM kit_leases"}) {
    const ScratchFolder folder;
    Database* database = nullptr;
    const auto open = [&] {
      return kit::sqlite::open_program(folder.path(), "", [&](Database& opened) {
        database = &opened;
        return nullptr;
      });
    };
    auto backend = open().value().backend;
    // The first batch is a flush, and only later ones are logged.
    backend->begin();
    database->run("DELETE FROM kit_leases");
    ASSERT_THAT(backend->commit(), IsOk());

    backend->begin();
    database->defer(sql, 1);

    EXPECT_FALSE(backend->commit()) << sql;
    backend.reset();
    EXPECT_THAT(open(), IsOk());
  }
}

TEST_F(LoggedStatements, ThatBreakAConstraintAreLeftOutOnlyOnRequest) {
  ASSERT_TRUE(run([](Database& database) {
    for (const int key : {1, 1, 2}) database.defer("INSERT INTO counters VALUES (?, 0)", key);
  }));
  writer.reset();
  EXPECT_THAT(Database::open(folder.path() / "server.db", Database::Mode::read_write),
              IsError(EIO, "PERDURE_SKIP_FAILED_SQL=1: INSERT INTO counters"));

  ::setenv("PERDURE_SKIP_FAILED_SQL", "1", 1);
  crash();
  ::unsetenv("PERDURE_SKIP_FAILED_SQL");

  EXPECT_EQ(value("SELECT count(*) FROM counters"), 2);
}

TEST_F(LoggedStatements, KeepWhatAPragmaMadeThemDo) {
  ASSERT_THAT(writer->backend().flush(), IsOk());
  writer->database().script("PRAGMA foreign_keys = ON");
  ASSERT_TRUE(run([](Database& database) {
    database.script(
        "CREATE TABLE readers (key INT REFERENCES counters ON DELETE CASCADE);"
        "INSERT INTO counters VALUES (1, 0); INSERT INTO readers VALUES (1); DELETE FROM counters");
  }));
  ASSERT_EQ(value("SELECT count(*) FROM readers"), 0);

  crash();

  EXPECT_EQ(value("SELECT count(*) FROM readers"), 0);
}

TEST_F(LoggedStatements, KeepTheRowIdsThatSqliteHasDrawnAtRandom) {
  ASSERT_TRUE(run(
      [](Database& database) { database.run("INSERT INTO counters VALUES (?, 0)", INT64_MAX); }));
  for (int starts = 0; starts < 2; ++starts) {
    ASSERT_TRUE(
        run([](Database& database) { database.run("INSERT INTO counters VALUES (NULL, 0)"); }));
    const auto confirmed = value("SELECT sum(key % 1000000007) FROM counters");

    crash();

    EXPECT_EQ(value("SELECT sum(key % 1000000007) FROM counters"), confirmed);
  }
}

TEST_F(LoggedStatements, MayNotStoreWhatDescribesTheFile) {
  EXPECT_THAT(run([](Database& database) {
                database.run("INSERT INTO counters SELECT 1, page_count FROM pragma_page_count");
              }),
              IsError(EINVAL, "pragma_page_count"));
}

}  // namespace
}  // namespace perdure::testing
