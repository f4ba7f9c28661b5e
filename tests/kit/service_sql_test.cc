#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

using kit::sqlite::Database;

/// A pinned server's database, in a batch.
class ServiceSql : public ::testing::Test {
 protected:
  void SetUp() override {
    fake_disk() = {};
    const auto keep_database = [&](Database& database) {
      db = &database;
      return nullptr;
    };
    backend = kit::sqlite::open_program(folder.path(), "", keep_database).value().backend;
    backend->begin();
    db->script("CREATE TABLE bookings (id INTEGER PRIMARY KEY, token DEFAULT (random()))");
    ASSERT_TRUE(backend->commit());
    backend->begin();
  }

  ScratchFolder folder;
  std::unique_ptr<kit::Backend> backend;
  Database* db = nullptr;
};

TEST_F(ServiceSql, TheLastRowIdIsThatOfADeferredInsert) {
  db->defer("INSERT INTO bookings VALUES (7, 0)");

  EXPECT_EQ(db->last_row_id(), 7);
}

TEST_F(ServiceSql, ARandomValueThatWasDeferredOutlastsACrash) {
  constexpr const char* query = "SELECT token FROM bookings";
  db->defer("INSERT INTO bookings DEFAULT VALUES");
  ASSERT_TRUE(backend->commit());
  const std::int64_t token = db->value<std::int64_t>(query).value();

  const auto stored = Database::open(db->file(), Database::Mode::read_only).value();

  EXPECT_EQ(stored->value<std::int64_t>(query), token);
}

TEST_F(ServiceSql, MayNotSetTheCountOfCommits) {
  db->script("PRAGMA USER_VERSION = 1");

  const Result<> committed = backend->commit();

  ASSERT_FALSE(committed);
  EXPECT_THAT(committed.error().message, ::testing::HasSubstr("user_version"));
}

}  // namespace
}  // namespace perdure::testing
