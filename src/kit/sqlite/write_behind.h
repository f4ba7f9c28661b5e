#pragma once

#include <optional>

#include "kit/sqlite/database.h"
#include "kit/sqlite/redo_log.h"

namespace perdure::kit::sqlite {

/// Runs a database's batches. One that has only deferred statements is made durable in the redo
/// log, and touches no SQLite. A **flush** then commits many such batches at once.
///
/// Any other statement first has the deferred ones run, in a transaction that stays open until the
/// flush. If it changes anything itself, its batch is committed by a flush.
class WriteBehind {
 public:
  /// The kit's version in the table `versions`, from which on a database may have a redo log.
  static constexpr std::int64_t format = 2;
  static constexpr const char* schema = "CREATE TABLE kit_redo (id INTEGER PRIMARY KEY, salt INT)";

  explicit WriteBehind(Database& database);
  WriteBehind(const WriteBehind&) = delete;
  WriteBehind& operator=(const WriteBehind&) = delete;
  ~WriteBehind();

  /// Whether the database, as it stands, lacks these records.
  [[nodiscard]] static bool lacks(Database& database, const RedoLog::Contents& log);
  /// Commits them.
  static Result<> redo(Database& database, const RedoLog::Contents& log);

  /// How much may wait for a flush, which must then find room for it. With 0, as at first, nothing
  /// is logged. Any other needs the table `kit_redo`.
  void set_weight_max(std::size_t bytes) { weight_max_ = bytes; }

  // These are as in Backend.

  void begin();
  void begin_operation() { operation_ = {queue_.size(), has_direct_changes_}; }
  void end_operation(bool keep);
  [[nodiscard]] bool has_changes() const { return has_direct_changes_ || queue_.size() > logged_; }
  bool stage();
  void write_staged() { written_ = log_.append(); }
  Result<> commit();
  void roll_back();

  [[nodiscard]] bool is_behind() const { return logged_ > 0; }
  [[nodiscard]] bool is_nearly_full() const { return !fits(weight_max_ - weight_max_ / 4); }
  /// Between batches. It fails as `commit` does.
  Result<> flush();
  /// Just before a flush, which then runs every statement afresh.
  void abandon_transaction();

 private:
  struct Operation {
    /// The queue's size before it.
    std::size_t start = 0;
    bool had_direct_changes = false;
    bool has_savepoint = false;
  };

  [[nodiscard]] bool fits(std::size_t weight) const;
  void before_statement(Database::Access access);
  void catch_up(std::size_t end);
  void open_savepoint();
  void open_transaction();
  /// Lets go of a transaction that has only read.
  void end_batch();
  void run_own(std::string_view sql);

  Database& db_;
  StatementQueue& queue_;
  RedoLog log_;
  std::size_t weight_max_ = 0;
  /// How many of the queue's statements are durable in the log, and how many of its texts.
  std::size_t logged_ = 0;
  std::size_t logged_texts_ = 0;
  /// How many of its statements the open transaction has run or skipped.
  std::size_t applied_ = 0;
  bool is_in_transaction_ = false;
  /// The statement that runs now is this class's, and needs no preparation.
  bool is_own_ = false;

  // The batch under way.
  bool is_in_batch_ = false;
  /// It has changes that no deferred statement stands for.
  bool has_direct_changes_ = false;
  bool is_staged_ = false;
  std::optional<Result<>> written_;
  std::optional<Operation> operation_;
};

}  // namespace perdure::kit::sqlite
