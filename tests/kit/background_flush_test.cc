#include <future>
#include <random>

#include "kit/copies/copy.h"
#include "kit/replication.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

using kit::sqlite::Database;

/// A busy service. It appends rows, and keeps a few totals, which it remembers as a ledger does.
class Busy {
 public:
  Busy(bool is_replicated, std::uint64_t seed) : is_replicated_(is_replicated), random_(seed) {
    restart();
  }

  void step() {
    run_batch();
    if (backend_->flush_within() == Duration{}) flush();
    if (job_ && draw(3) == 0) run_job();
    if (!is_replicated_ && draw(60) == 0) {
      const Path file = kit::sqlite::database_file(folder_.path());
      check(*Database::open(file, Database::Mode::read_only).value());
    }
    if (draw(120) == 0) restart();
  }

  int background_flushes = 0;

 private:
  struct Model {
    std::int64_t rows = 0;
    std::map<std::int64_t, std::int64_t> totals;
  };

  void restart() {
    running_ = {};
    job_ = nullptr;
    backend_.reset();
    if (is_replicated_) {
      const auto copy = kit::copies::Copy::open(folder_.path(), {1, 1}).value();
      EXPECT_GE(copy->state().flushed.index, reported_);
      for (const auto& record : std::exchange(log_, {})) ASSERT_TRUE(copy->apply(record.bytes));
      ASSERT_TRUE(copy->flush());
    }
    const auto keep_database = [&](Database& database) {
      db_ = &database;
      return nullptr;
    };
    backend_ = kit::sqlite::open_program(folder_.path(), "", keep_database).value().backend;
    remembered_.reset();
    db_->on_undo([this] { remembered_.reset(); });
    backend_->begin();
    ASSERT_TRUE(db_->declare("test", 1,
                             "CREATE TABLE rows (id INTEGER PRIMARY KEY, size INT);"
                             "CREATE TABLE totals (key INTEGER PRIMARY KEY, total INT)"));
    check(*db_);
    commit();
  }

  void run_batch() {
    backend_->begin();
    for (auto left = draw(10); left > 0; --left) {
      const Model before = model_;
      backend_->begin_operation();
      db_->defer("INSERT INTO rows VALUES (?, length(?))", ++model_.rows,
                 std::string(draw(60'000), 'x'));
      add_to_total(draw(200));
      if (draw(100) == 0) check(*db_);
      const bool keep = draw(100) > 0;
      backend_->end_operation(keep);
      if (!keep) model_ = before;
    }
    commit();
  }

  void add_to_total(std::int64_t key) {
    if (!remembered_) {
      std::ignore = db_->value<int>("SELECT 1");
      remembered_.emplace();
    }
    if (!remembered_->contains(key)) {
      const Hold as_it_stands = db_->ignore_deferred();
      EXPECT_EQ(db_->value<int>("SELECT total FROM totals WHERE key = ?", key).value_or(0),
                model_.totals[key]);
    }
    db_->replace((*remembered_)[key],
                 db_->defer("REPLACE INTO totals VALUES (?, ?)", key, ++model_.totals[key]));
  }

  void commit() {
    const Result<> committed = backend_->commit();
    ASSERT_TRUE(committed) << committed.error().message;
    kit::Replication* replication = backend_->replication();
    if (replication == nullptr) return;
    std::ranges::move(std::exchange(replication->records(), {}), std::back_inserter(log_));
    replication->set_committed(log_.back().stamp.index);
    reported_ = replication->flushed().index;
  }

  void flush() {
    job_ = backend_->flush_in_background();
    background_flushes += job_ ? 1 : 0;
    ASSERT_TRUE(job_ || backend_->flush());
  }

  void run_job() {
    ASSERT_TRUE(!running_.valid() || running_.get());
    if (draw(2) == 0) {
      running_ = std::async(std::launch::async, std::exchange(job_, nullptr));
      return;
    }
    fake_disk().full = draw(10) == 0;
    EXPECT_TRUE(std::exchange(job_, nullptr)());
    fake_disk().full = false;
  }

  void check(Database& database) const {
    Model found{.rows = database.value<std::int64_t>("SELECT count(*) FROM rows").value_or(-1)};
    database.each<std::int64_t, std::int64_t>(
        "SELECT * FROM totals", [&](auto key, auto total) { found.totals[key] = total; });
    EXPECT_EQ(found.rows, model_.rows);
    EXPECT_EQ(found.totals, model_.totals);
  }

  std::int64_t draw(std::uint64_t below) { return static_cast<std::int64_t>(random_() % below); }

  bool is_replicated_;
  std::mt19937_64 random_;
  ScratchFolder folder_;
  std::unique_ptr<kit::Backend> backend_;
  Database* db_ = nullptr;
  Model model_;
  std::optional<std::map<std::int64_t, kit::sqlite::Ticket>> remembered_;
  std::vector<kit::Replication::Record> log_;
  std::uint64_t reported_ = 0;
  kit::Backend::Job job_;
  std::future<Result<>> running_;
};

using BackgroundFlushes = ::testing::TestWithParam<bool>;

TEST_P(BackgroundFlushes, ChangeNoResultWhetherTheyAreEarlyLateFailedOrCutOff) {
  fake_disk() = {.sync = [](int) { return 0; }};
  Busy busy(GetParam(), 1);
  for (int step = 0; step < 3000 && !HasFailure(); ++step) busy.step();
  EXPECT_GT(busy.background_flushes, 300);
}

INSTANTIATE_TEST_SUITE_P(PinnedAndReplicated, BackgroundFlushes, ::testing::Bool());

}  // namespace
}  // namespace perdure::testing
