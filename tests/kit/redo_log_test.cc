#include "kit/sqlite/redo_log.h"

#include <sqlite3.h>

#include <random>

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

using kit::sqlite::Database;
using kit::sqlite::RedoLog;
using kit::sqlite::Ticket;

/// What SQLite itself has committed.
std::string sqlite_files(const Path& folder) {
  return read_file(folder / "server.db").value() + read_file(folder / "server.db-wal").value_or("");
}

TEST(RedoLog, AReaderThatIsSqlitesFirstUserFindsItConfigured) {
  const ScratchFolder folder;
  ASSERT_TRUE(RedoLog::Reader(folder.path() / "server.db").load());

  const auto database = Database::open(folder.path() / "server.db", Database::Mode::read_write);

  ASSERT_TRUE(database);
  EXPECT_EQ(sqlite3_memory_used(), 0);
}

using Logged = LedgerTest;

TEST_F(Logged, AWriteIsOneSyncAndReachesSqliteLater) {
  const std::string before = sqlite_files(ledger.folder);
  const int syncs = fake_disk().syncs;

  EXPECT_THAT(life.call(root, transfer(30)), HasNumbers(1, 70, 30));

  EXPECT_EQ(fake_disk().syncs, syncs + 1);
  EXPECT_EQ(sqlite_files(ledger.folder), before);
  EXPECT_EQ(balance_on_disk("b"), 30);
  world.run_for(6s);
  std::filesystem::remove(RedoLog::file_of(kit::sqlite::database_file(ledger.folder)));
  EXPECT_EQ(balance_on_disk("b"), 30);
}

TEST_F(Logged, EachRecordIsRedoneOnceAndATornOneNever) {
  const Path log = RedoLog::file_of(kit::sqlite::database_file(ledger.folder));
  life.call(root, transfer(30));
  const std::string whole = read_file(log).value();
  node.tap.lose_replies = true;
  life.start(root, transfer(5));
  world.run_for(100ms);
  ledger.stop();
  std::string torn = read_file(log).value();
  torn[std::ranges::mismatch(torn, whole).in1 - torn.begin() + 40] ^= 1;
  ASSERT_TRUE(replace_file(log, torn));

  for (int opening = 0; opening < 2; ++opening) {
    EXPECT_EQ(ledger.database()->value<int>("SELECT sum(cents) FROM entries"), 30);
  }
}

TEST_F(Logged, WhatIsConfirmedOutlastsAFlushThatFindsTheDiskFull) {
  life.call(root, transfer(30));
  fake_disk().full = true;
  world.run_for(20s);
  EXPECT_THAT(life.call(root, balance("b")), HasNumbers(30));
  const CallId write = life.start(root, transfer(5));
  world.run_for(5s);
  EXPECT_FALSE(life.answered(write));

  fake_disk().full = false;

  EXPECT_THAT(life.wait(write), HasNumbers(2, 65, 35));
  ledger.restart();
  EXPECT_THAT(life.call(root, balance("b")), HasNumbers(35));
}

TEST_F(Logged, CheckpointsInTheBackgroundKeepSqlitesOwnLogShort) {
  const std::string memo(60'000, 'm');
  for (int count = 1; count <= 100; ++count) {
    life.call(root, make_operation(PERDURE_OP_TRANSFER, {1}, {"a", "b", memo}));
    // It opens a transaction that outlasts the next checkpoint.
    life.call(root, make_operation(PERDURE_OP_ENTRIES, {count}));
    world.run_for(1s);
  }

  EXPECT_LT(std::filesystem::file_size(ledger.folder / "server.db-wal"), 2 << 20);
  ledger.restart();
  EXPECT_THAT(life.call(root, balance("b")), HasNumbers(100));
}

using LoggedQueue = QueueTest;

TEST_F(LoggedQueue, TheIdOfAMessageThatNeverReachedSqliteIsNotUsedAgain) {
  producer.call(feed, enqueue("one"));
  life.call(jobs, make_operation(PERDURE_OP_DEQUEUE));
  world.run_for(6s);
  queue.restart();

  EXPECT_THAT(producer.call(feed, enqueue("two")), HasNumbers(2));
}

TEST_F(LoggedQueue, AQueueLongerThanItsHeadInMemoryKeepsItsOrderAndItsLength) {
  constexpr int count = 600;
  const auto body_of = [](int id) { return std::string(id % 50 == 0 ? 20'000 : 1, 'a' + id % 26); };
  for (int id = 1; id < count; ++id) producer.start(feed, enqueue(body_of(id)));
  producer.call(feed, enqueue(body_of(count)));

  for (int id = 1; id <= count; ++id) {
    if (id == count / 2) queue.restart();
    if (id % 100 == 0) {
      life.call(jobs, make_operation(PERDURE_OP_TAKE));
      life.call(jobs, make_operation(PERDURE_OP_RELEASE, {id}));
      EXPECT_THAT(life.call(jobs, make_operation(PERDURE_OP_QUEUE_LENGTH)),
                  HasNumbers(count - id + 1, 0));
    }
    const Outcome outcome = life.call(jobs, make_operation(PERDURE_OP_DEQUEUE));
    ASSERT_THAT(outcome, ::testing::AllOf(HasNumbers(id), HasString(body_of(id))));
  }
}

/// A table of counters, changed in every way that a service can, beside a map of what it must hold.
class Counters {
 public:
  using Values = std::map<std::int64_t, std::int64_t>;

  explicit Counters(std::uint64_t seed) : random_(seed) { restart(); }

  void run_batch() {
    const Values before = values_;
    backend_->begin();
    for (auto left = draw(4); left > 0; --left) run_operation();
    if (draw(10) == 0) {
      backend_->roll_back();
      values_ = before;
    } else {
      ASSERT_TRUE(backend_->commit());
    }
    if (draw(10) == 0) {
      const Path file = kit::sqlite::database_file(folder_.path());
      EXPECT_EQ(read(*Database::open(file, Database::Mode::read_only).value()), values_);
    }
    if (draw(12) == 0) {
      ASSERT_TRUE(backend_->flush());
    }
    if (draw(25) == 0) restart();
  }

 private:
  static Values read(Database& database) {
    Values found;
    database.each<std::int64_t, std::int64_t>(
        "SELECT * FROM counters",
        [&](std::int64_t key, std::int64_t value) { found[key] = value; });
    return found;
  }

  void restart() {
    backend_.reset();
    rows_.clear();
    const auto keep_database = [&](Database& database) {
      db_ = &database;
      return nullptr;
    };
    backend_ = kit::sqlite::open_program(folder_.path(), "", keep_database).value().backend;
    db_->on_undo([this] { rows_.clear(); });
    backend_->begin();
    db_->script("CREATE TABLE IF NOT EXISTS counters (key INTEGER PRIMARY KEY, value INT)");
    ASSERT_TRUE(backend_->commit());
    EXPECT_EQ(read(*db_), values_);
  }

  void run_operation() {
    const Values before = values_;
    backend_->begin_operation();
    for (auto left = draw(4); left > 0; --left) run_statement(draw(5), draw(100));
    const bool keep = draw(5) > 0;
    backend_->end_operation(keep);
    if (!keep) values_ = before;
  }

  void run_statement(std::int64_t key, std::int64_t number) {
    constexpr const char* add =
        "INSERT INTO counters VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = value + ?2";
    if (number < 45) {
      db_->replace(rows_[key], db_->defer("REPLACE INTO counters VALUES (?, ?)", key, number));
      values_[key] = number;
    } else if (number < 90) {
      number < 87 ? void(db_->defer(add, key, number)) : void(db_->run(add, key, number));
      values_[key] += number;
    } else {
      EXPECT_EQ(read(*db_), values_);
    }
  }

  std::int64_t draw(std::uint64_t below) { return static_cast<std::int64_t>(random_() % below); }

  std::mt19937_64 random_;
  ScratchFolder folder_;
  std::unique_ptr<kit::Backend> backend_;
  Database* db_ = nullptr;
  Values values_;
  std::map<std::int64_t, Ticket> rows_;
};

TEST(WriteBehind, DeferringSkippingUndoingAndCrashingChangeNoResult) {
  fake_disk() = {};
  for (std::uint64_t seed = 1; seed <= 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Counters counters(seed);
    for (int batch = 0; batch < 400 && !HasFailure(); ++batch) counters.run_batch();
  }
}

}  // namespace
}  // namespace perdure::testing
