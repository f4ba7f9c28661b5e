#pragma once

#include <future>
#include <optional>
#include <unordered_map>

#include "kit/sqlite/background_flush.h"
#include "kit/sqlite/redo_log.h"
#include "kit/sqlite/text_table.h"

namespace perdure::kit::copies {
class Primary;
}

namespace perdure::kit::sqlite {

/// Runs a database's batches. One that has only deferred statements is made durable in the redo
/// log, and touches no SQLite. A **flush** then commits many such batches at once.
///
/// Any other statement first has the deferred ones run, in a transaction that stays open until the
/// flush. If it changes anything itself, its batch is committed by a flush, unless the database has
/// objects or is a Primary's. Then it is logged like the deferred ones.
///
/// Every batch is committed by a flush once a redo could do something else: statement_watch.h.
///
/// A Primary's records take the place of the redo log.
class WriteBehind {
 public:
  explicit WriteBehind(Database& database, copies::Primary* primary = nullptr);
  WriteBehind(const WriteBehind&) = delete;
  WriteBehind& operator=(const WriteBehind&) = delete;
  ~WriteBehind();

  /// How much may wait for a flush, which must then find room for it. With 0, as at first, nothing
  /// is logged. Any other needs the table `kit_redo`. With `is_roomy`, a few times as much may
  /// gather, as background flushes need.
  void set_weight_max(std::size_t bytes, bool is_roomy = false) {
    weight_max_ = bytes;
    is_roomy_ = is_roomy;
  }

  /// For a Primary, in a batch: its records are to have numbers in place of texts.
  void number_texts() { texts_.open(); }

  // These are as in Backend.

  void begin();
  void begin_operation();
  Result<> check_operation();
  void end_operation(bool keep);
  [[nodiscard]] bool has_changes() const;
  bool stage();
  void write_staged() { written_ = log_.append(); }
  Result<> commit();
  void roll_back();

  [[nodiscard]] bool is_behind() const {
    return logged_ > 0 || edit_bytes_ > 0 || has_saved_edits_;
  }
  [[nodiscard]] bool is_nearly_full() const;
  /// A Primary's flush should not wait for a few more batches.
  [[nodiscard]] bool is_overfull() const;
  /// Between batches. It fails as `commit` does.
  ///
  /// A Primary's may leave its syncs for `later`. It then waits for no disk, if its objects have
  /// been synced ahead, and counts only once `pending_sync` has run.
  enum class Sync { now, later };
  Result<> flush(Sync sync = Sync::now);
  /// Any thread may run it. The next flush waits for it. It is not valid if there is none.
  [[nodiscard]] std::shared_future<Result<>> pending_sync() const { return pending_sync_; }
  Result<> await_sync() {
    finish_sync();
    return db_.status();
  }
  /// In its place, if that would pay. Batches then go on, and a statement that must see what it
  /// commits waits for it. Null if none has begun.
  std::shared_ptr<BackgroundFlush> flush_in_background();
  [[nodiscard]] bool is_flushing() const { return background_.has_value(); }
  /// Hands the committed edits to the files.
  Result<> settle_edits();
  /// Between batches. Its statements run again when they are next needed.
  void abandon_transaction();

 private:
  struct Operation {
    /// The queue's size before it.
    std::size_t start = 0;
    std::uint64_t first_edit = 0;
    bool had_direct_changes = false;
    bool has_savepoint = false;
    Result<> repeatable;
  };

  struct Background {
    std::shared_ptr<BackgroundFlush> flush;
    /// It has so many of the queue's first statements, which weighed so much when it began.
    std::size_t statements = 0;
    std::size_t weight = 0;
    std::size_t live_weight = 0;
  };

  /// Whether the queue does, leaving out what `apart` has.
  [[nodiscard]] bool fits(std::size_t weight, const Background& apart) const;
  [[nodiscard]] bool may_log_batch() const;
  /// If it has found the disk full, its statements are left for the next flush.
  void finish_background();
  void finish_sync();
  [[nodiscard]] bool logs_all() const { return primary_ != nullptr || db_.has_objects(); }
  bool before_statement(Database::Access access, std::string_view sql);
  Result<> verdict_on(std::string_view sql, bool is_change);
  /// These fail the operation, or else the batch.
  void check_statement(std::string_view sql, bool is_change);
  void check_deferred();
  void save_edits(std::string unsynced);
  /// A database lacks it after it has been sealed, or after a full disk.
  void make_seal_table_if_due();
  Result<> commit_as_record();
  void note_logged();
  /// Takes back the statements and the edits from these on.
  void truncate(std::size_t statements, std::uint64_t edits);
  void catch_up(std::size_t end);
  void open_savepoint();
  void open_transaction();
  /// Lets go of a transaction that has only read.
  void end_batch();
  void run_own(std::string_view sql);

  Database& db_;
  StatementQueue& queue_;
  ObjectStore& objects_;
  copies::Primary* primary_;
  RedoLog log_;
  TextTable texts_{db_};
  std::size_t weight_max_ = 0;
  bool is_roomy_ = false;
  std::optional<Background> background_;
  std::shared_ptr<BackgroundFlush::Connection> second_connection_;
  std::shared_future<Result<>> pending_sync_;
  /// The redo log then keeps the segment before, until a flush has succeeded.
  bool has_background_failed_ = false;
  /// How many of the queue's statements are durable in the log, and how many of its texts.
  std::size_t logged_ = 0;
  std::size_t logged_texts_ = 0;
  /// The edits before this one are in a log. Their bytes since the last flush, and the batch's.
  std::uint64_t logged_edits_;
  std::size_t edit_bytes_ = 0;
  /// The table `kit_edits` has some.
  bool has_saved_edits_ = false;
  /// How many of the queue's statements the open transaction has run or skipped.
  std::size_t applied_ = 0;
  /// How many every statement must see, since the last of them was not deferred.
  std::size_t visible_ = 0;
  /// How many have been checked, and what was found for each text, by its hash and its number.
  std::size_t checked_ = 0;
  std::unordered_map<std::uint64_t, Result<>> verdicts_;
  std::vector<bool> is_text_sound_;
  std::uint64_t flushes_without_seal_table_ = 0;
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
