// Whatever part of a server's database is damaged, a reader gets the true rows or an error. Other
// SQLites may still use the file.

#include <fcntl.h>

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

using kit::sqlite::Database;
namespace fs = std::filesystem;

constexpr std::size_t page_bytes = 1024;

struct PageRot : LedgerTest {
  PageRot() {
    EXPECT_THAT(life.call(root, payment), Succeeds());
    life.settle(root);
    ledger.stop();
  }

  /// As an author's table, with no checksums of its own.
  void add_notes(int count, int bytes) {
    const auto database = ledger.database();
    database->script("CREATE TABLE IF NOT EXISTS notes (text TEXT); BEGIN");
    for (int i = 0; i < count; ++i) {
      database->run("INSERT INTO notes VALUES (?)", std::string(bytes, 'a' + i % 26));
    }
    database->script("COMMIT");
    ASSERT_TRUE(database->status());
  }

  static Result<std::string> notes_in(const Path& file) {
    const auto database = TRY(Database::open(file, Database::Mode::read_only));
    std::string all;
    database->each<std::string>("SELECT rowid || text FROM notes",
                                [&](const std::string& note) { all += note; });
    TRY(database->status());
    return all;
  }

  static void flip(const Path& file, std::size_t at, char bits = 0b11) {
    std::string bytes = read_file(file).value();
    bytes.at(at) = static_cast<char>(bytes.at(at) ^ bits);
    ASSERT_TRUE(write_at(open_file(file, O_WRONLY)->get(), at, bytes.substr(at, 1)));
  }

  std::size_t start_of(std::string_view table) const {
    return ledger.database()
               ->value<std::size_t>("SELECT rootpage - 1 FROM sqlite_master WHERE name = ?", table)
               .value() *
           page_bytes;
  }

  void expect_rot_is_noticed(const Path& file) {
    flip(file, read_file(file).value().find("bbbbbbbb") + 3);
    const auto notes = notes_in(this->file);
    ASSERT_FALSE(notes);
    EXPECT_THAT(notes.error().message, HasSubstr("is damaged"));
  }

  const Path file = ledger.folder / "server.db";
  const calls::Operation payment =
      make_operation(PERDURE_OP_TRANSFER_ONCE, {7}, {"a", "b", "", "invoice-9"});
};

TEST_F(PageRot, AKeyThatVanishesFromALargeLedgerDoesNotPayAgain) {
  add_notes(40, 1 << 20);
  const std::size_t start = start_of("entries_by_key");
  flip(file, start + 4, 1);
  flip(file, start + 100, 1);

  ledger.restart();
  const CallId call = life.start(root, payment);
  world.run_for(10s);

  EXPECT_FALSE(life.answered(call));
  ASSERT_TRUE(ledger.fatal);
  EXPECT_THAT(ledger.fatal->message, HasSubstr("is damaged"));
}

TEST_F(PageRot, OneFlippedBitIsPutRight) {
  add_notes(4, 1500);
  const std::string truth = notes_in(file).value();
  const std::size_t start = start_of("notes");

  for (std::size_t at = start; at < start + 6 * page_bytes; at += 29) {
    const auto bit = static_cast<char>(1 << at % 8);
    flip(file, at, bit);
    ASSERT_TRUE(notes_in(file).value_or("") == truth) << at;
    flip(file, at, bit);
  }
}

TEST_F(PageRot, SoIsOneInTheFilesHeader) {
  add_notes(4, 1500);
  const std::string truth = notes_in(file).value();
  const std::string sound = read_file(file).value();

  for (std::size_t bit = 0; bit < 100 * 8; ++bit) {
    SCOPED_TRACE(fmt::format("bit {} of byte {}", bit % 8, bit / 8));
    flip(file, bit / 8, static_cast<char>(1 << bit % 8));
    EXPECT_TRUE(notes_in(file).value_or("") == truth);
    if (const auto database = Database::open(file, Database::Mode::read_write)) {
      (*database)->check_pages();
      (*database)->script("BEGIN; DELETE FROM notes; ROLLBACK");
      EXPECT_TRUE((*database)->status());
    } else {
      ADD_FAILURE() << database.error().message;
    }
    ASSERT_TRUE(write_at(open_file(file, O_WRONLY)->get(), 0, sound));
  }
}

TEST_F(PageRot, NoDamagedByteChangesARow) {
  add_notes(4, 1500);
  const std::string truth = notes_in(file).value();
  const std::size_t start = start_of("notes");

  const auto expect_truth_or_error = [&](std::size_t at) {
    flip(file, at);
    ASSERT_TRUE(notes_in(file).value_or(truth) == truth) << at;
    flip(file, at);
  };
  for (std::size_t at = 0; at < 120; ++at) expect_truth_or_error(at);
  for (std::size_t at = start; at < start + 6 * page_bytes; at += 13) expect_truth_or_error(at);
}

TEST_F(PageRot, NorDoesAPageInAnothersPlaceOrOneOfZeros) {
  add_notes(2, 5000);
  const std::string bytes = read_file(file).value();
  const auto page_of = [&](char letter) {
    return bytes.find(std::string(1000, letter)) / page_bytes * page_bytes;
  };

  for (const std::string& body :
       {bytes.substr(page_of('a') + 4, page_bytes - 4), std::string(page_bytes - 4, '\0')}) {
    ASSERT_TRUE(
        replace_file(file, std::string(bytes).replace(page_of('b') + 4, body.size(), body)));
    EXPECT_FALSE(notes_in(file));
  }
}

TEST_F(PageRot, NorOneInTheLogOfARunningServer) {
  ledger.restart();
  add_notes(2, 100);
  expect_rot_is_noticed(Path(file) += "-wal");
}

TEST_F(PageRot, AnySqliteRecoversTheLogOfALargeTransaction) {
  add_notes(1, 10);
  const auto database = ledger.database();
  // So pages reach the log early, and some are written there again.
  database->script(R"(
    PRAGMA cache_size = 10; PRAGMA cache_spill = 10; BEGIN;
    INSERT INTO notes WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 500)
      SELECT printf('%.300c', 'a') FROM n;
    UPDATE notes SET text = replace(text, 'a', 'b'); COMMIT;
    INSERT INTO notes VALUES ('the last'))");
  const ScratchFolder crashed;
  const Path copy = crashed.path() / "server.db";
  for (const char* name : {"server.db", "server.db-wal"}) {
    fs::copy(ledger.folder / name, crashed.path());
  }

  run_in_plain_sqlite(copy, "SELECT * FROM notes");

  ASSERT_FALSE(fs::exists(Path(copy) += "-wal"));
  EXPECT_TRUE(notes_in(copy).value() == notes_in(file).value());
  EXPECT_THAT(notes_in(copy).value(), ::testing::EndsWith("the last"));
}

TEST_F(PageRot, APowerCutThatLosesOnlyASealInTheLogDamagesNothing) {
  add_notes(3, 100);
  const std::string main = read_file(file).value();
  const auto database = ledger.database();
  database->script("UPDATE notes SET text = replace(text, 'c', 'z')");
  const std::string log = read_file(Path(file) += "-wal").value();
  constexpr std::size_t frame_bytes = 24 + page_bytes;
  const std::size_t end = 32 + ((log.find("zzzzzzzz") - 32) / frame_bytes + 1) * frame_bytes;

  // The sector held nothing, or the end of some other page.
  for (const std::string& old : {std::string(16, '\0'), main.substr(2 * page_bytes - 16, 16)}) {
    const ScratchFolder crashed;
    const Path copy = crashed.path() / "server.db";
    ASSERT_TRUE(replace_file(copy, main));
    ASSERT_TRUE(replace_file(Path(copy) += "-wal", std::string(log).replace(end - 16, 16, old)));

    ASSERT_TRUE(Database::open(copy, Database::Mode::read_write));
    EXPECT_THAT(notes_in(copy).value_or(""), HasSubstr("zzzzzzzz"));
  }
}

TEST_F(PageRot, AChangeByHandThatIsStillInTheLogIsNotTakenForThat) {
  add_notes(3, 100);
  const auto keeps_the_log = ledger.database();

  for (const char* change : {"replace(text, 'c', 'z')", "replace(text, 'z', 'y')"}) {
    run_in_plain_sqlite(file, fmt::format("UPDATE notes SET text = {}", change));
    ASSERT_THAT(read_file(Path(file) += "-wal").value(), HasSubstr("zzzzzzzz"));
    EXPECT_FALSE(notes_in(file));
  }
}

TEST_F(PageRot, AVacuumAcceptsAChangeByHandAndTheNextStartSealsIt) {
  add_notes(3, 100);
  run_in_plain_sqlite(file, "INSERT INTO notes VALUES ('by hand')");
  EXPECT_FALSE(notes_in(file));

  run_in_plain_sqlite(file, "VACUUM; DELETE FROM notes WHERE rowid = 1");
  const std::string truth = notes_in(file).value();
  ledger.restart();
  EXPECT_THAT(life.call(root, balance("b")), HasNumbers(7));
  ledger.stop();

  EXPECT_EQ(notes_in(file).value(), truth);
  expect_rot_is_noticed(file);
}

TEST_F(PageRot, OneThatIsLargerThanSqlitesCacheGetsASealOnEveryPage) {
  add_notes(20, 1 << 20);
  run_in_plain_sqlite(file, "VACUUM");
  const std::string truth = notes_in(file).value();

  ledger.restart();
  EXPECT_THAT(life.call(root, balance("b")), HasNumbers(7));
  ledger.stop();

  EXPECT_TRUE(notes_in(file) == truth);
  expect_rot_is_noticed(file);
}

TEST_F(PageRot, ADatabaseWithNoSealsIsCheckedWholeBeforeItGetsThem) {
  add_notes(40, 1 << 20);
  run_in_plain_sqlite(file, "VACUUM");
  flip(file, start_of("entries_by_key") + 4, 1);

  const auto started = ledger.try_start();

  ASSERT_FALSE(started);
  EXPECT_THAT(started.error().message, HasSubstr("is damaged"));
}

}  // namespace
}  // namespace perdure::testing
