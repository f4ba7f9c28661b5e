#include "kit/sqlite/write_behind.h"

#include <sqlite3.h>

#include <utility>

#include "base/invariant.h"

namespace perdure::kit::sqlite {
namespace {

/// Superseded statements take no room in the database, but a restart runs them all.
constexpr std::size_t weight_per_live_weight = 4;

std::uint64_t save_new_salt(Database& database) {
  std::uint64_t salt = 0;
  sqlite3_randomness(sizeof salt, &salt);
  database.run("REPLACE INTO kit_redo VALUES (1, ?)", salt);
  return salt;
}

}  // namespace

WriteBehind::WriteBehind(Database& database)
    : db_(database), queue_(database.deferred()), log_(database.file()) {
  db_.before_statements([this](Database::Access access) { before_statement(access); });
}

WriteBehind::~WriteBehind() { db_.before_statements(nullptr); }

bool WriteBehind::lacks(Database& database, const RedoLog::Contents& log) {
  return !log.records.empty() &&
         database.value<int>("SELECT 1 FROM sqlite_schema WHERE name = 'kit_redo'") &&
         database.value<std::int64_t>("SELECT version FROM versions WHERE owner = 'kit'") ==
             format &&
         database.value<std::uint64_t>("SELECT salt FROM kit_redo") == log.salt;
}

Result<> WriteBehind::redo(Database& database, const RedoLog::Contents& log) {
  database.run("BEGIN");
  std::vector<std::string_view> texts;
  database.run_encoded(log.records, texts);
  save_new_salt(database);
  database.count_commit();
  database.run("COMMIT");
  return database.status();
}

void WriteBehind::begin() {
  // A server that is stopping may begin again over a batch whose record has been written.
  if (written_) std::ignore = commit();
  is_in_batch_ = true;
  is_staged_ = false;
}

void WriteBehind::before_statement(Database::Access access) {
  if (is_own_) return;
  if (is_in_batch_) open_transaction();
  if (access == Database::Access::stale_read) return;
  const bool is_change = access == Database::Access::change;
  if (operation_ && (is_change || queue_.size() > operation_->start)) open_savepoint();
  catch_up(queue_.size());
  has_direct_changes_ |= is_change && is_in_batch_;
}

void WriteBehind::catch_up(std::size_t end) {
  if (applied_ >= end) return;
  open_transaction();
  std::vector<std::string_view> texts = queue_.texts();
  for (; applied_ < end; ++applied_) {
    if (!queue_.is_moot(applied_, end))
      db_.run_encoded(queue_.bytes(applied_, applied_ + 1), texts);
  }
}

void WriteBehind::open_savepoint() {
  if (std::exchange(operation_->has_savepoint, true)) return;
  catch_up(operation_->start);
  run_own("SAVEPOINT operation");
}

void WriteBehind::open_transaction() {
  if (!std::exchange(is_in_transaction_, true)) run_own("BEGIN");
}

void WriteBehind::run_own(std::string_view sql) {
  is_own_ = true;
  db_.run(sql);
  is_own_ = false;
}

void WriteBehind::end_operation(bool keep) {
  const Operation operation = *std::exchange(operation_, std::nullopt);
  if (operation.has_savepoint) {
    if (!keep) run_own("ROLLBACK TO operation");
    run_own("RELEASE operation");
  }
  if (keep || (!operation.has_savepoint && queue_.size() == operation.start)) return;
  queue_.truncate(operation.start);
  applied_ = std::min(applied_, operation.start);
  has_direct_changes_ = operation.had_direct_changes;
  db_.note_undo();
}

bool WriteBehind::fits(std::size_t weight) const {
  return queue_.live_weight() <= weight && queue_.weight() <= weight * weight_per_live_weight;
}

bool WriteBehind::stage() {
  if (is_staged_) return true;
  if (has_direct_changes_ || !has_changes() || !log_.has_started() || !fits(weight_max_) ||
      !db_.status()) {
    return false;
  }
  log_.stage(queue_.encode_texts(logged_texts_), queue_.bytes(logged_, queue_.size()));
  return is_staged_ = true;
}

Result<> WriteBehind::commit() {
  INVARIANT(!operation_);
  if (stage()) {
    if (!written_) write_staged();
    is_staged_ = false;
    const Result<> written = *std::exchange(written_, std::nullopt);
    if (written) {
      logged_ = queue_.size();
      logged_texts_ = queue_.texts().size();
      // From here on a failure is the next batch's, since this one is durable.
      end_batch();
      return {};
    }
    // The database may have room where the log has none.
    if (written.error().code != ENOSPC) db_.fail_with(written.error());
  }
  if (has_changes()) return flush();
  end_batch();
  return db_.status();
}

void WriteBehind::end_batch() {
  is_in_batch_ = false;
  if (is_in_transaction_ && applied_ == 0) {
    run_own("COMMIT");
    is_in_transaction_ = false;
  }
}

Result<> WriteBehind::flush() {
  open_transaction();
  catch_up(queue_.size());
  std::optional<std::uint64_t> salt;
  is_own_ = true;
  // A killed server's last commit may not be on the disk, so each start draws a salt of its own.
  if (log_.is_used() || (weight_max_ > 0 && !log_.has_started())) salt = save_new_salt(db_);
  db_.count_commit();
  run_own("COMMIT");
  TRY(db_.status());

  if (salt) log_.start_over(*salt);
  queue_.clear();
  logged_ = logged_texts_ = applied_ = 0;
  is_in_transaction_ = is_in_batch_ = has_direct_changes_ = false;
  return {};
}

void WriteBehind::abandon_transaction() {
  if (std::exchange(is_in_transaction_, false)) run_own("ROLLBACK");
  applied_ = 0;
}

void WriteBehind::roll_back() {
  is_own_ = true;
  db_.roll_back();
  queue_.truncate(logged_);
  applied_ = 0;
  is_own_ = is_in_transaction_ = is_in_batch_ = has_direct_changes_ = is_staged_ = false;
  db_.note_undo();
}

}  // namespace perdure::kit::sqlite
