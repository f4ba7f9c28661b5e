#include "kit/sqlite/write_behind.h"

#include <sqlite3.h>

#include <utility>

#include "base/hash.h"
#include "base/invariant.h"
#include "kit/copies/primary.h"
#include "kit/sqlite/object_store.h"
#include "kit/sqlite/repeatable.h"

namespace perdure::kit::sqlite {
namespace {

/// Superseded statements take no room in the database, but a restart runs them all.
constexpr std::size_t weight_per_live_weight = 4;
/// Edits take none there either, and are redone at the speed of the disk.
constexpr std::size_t edit_bytes_per_live_weight = 32;

std::uint64_t save_new_salt(Database& database) {
  std::uint64_t salt = 0;
  sqlite3_randomness(sizeof salt, &salt);
  database.run("REPLACE INTO kit_redo VALUES (1, ?)", salt);
  return salt;
}

}  // namespace

WriteBehind::WriteBehind(Database& database, copies::Primary* primary)
    : db_(database),
      queue_(database.deferred()),
      objects_(database.object_store()),
      primary_(primary),
      log_(database.file()),
      logged_edits_(objects_.end()) {
  db_.before_statements(std::bind_front(&WriteBehind::before_statement, this));
}

WriteBehind::~WriteBehind() { db_.before_statements(nullptr); }

std::string WriteBehind::unfinished(Database& database, const RedoLog::Contents& log) {
  const auto version_of = [&](std::string_view owner) {
    return database.value<std::int64_t>("SELECT version FROM versions WHERE owner = ?", owner);
  };
  const bool has_objects = database.has_table("kit_edits");
  if ((log.records.empty() && !has_objects) || !database.has_table("kit_redo") ||
      version_of("kit") != format || version_of("kit_objects") > ObjectStore::format) {
    return "";
  }
  std::string fields;
  if (has_objects) fields = database.value<std::string>("SELECT edits FROM kit_edits").value_or("");
  if (database.value<std::uint64_t>("SELECT salt FROM kit_redo") == log.salt) fields += log.records;
  return fields;
}

Result<> WriteBehind::redo(Database& database, std::string_view fields, Database::Mode mode) {
  ObjectStore& objects = database.object_store();
  TRY(objects.restore(fields));
  if (mode == Database::Mode::read_write && objects.end() > 0) {
    // A killed server may have written its last commit, and not synced it.
    TRY(database.sync_logs());
    TRY(objects.settle(objects.end()));
    TRY(objects.sync());
  }
  database.run("BEGIN");
  if (objects.end() > 0) database.run("DELETE FROM kit_edits");
  std::vector<std::string_view> texts;
  database.run_encoded(fields, texts);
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
  if (const Result<> settled = settle_edits(); !settled && settled.error().code != ENOSPC) {
    db_.fail_with(settled.error());
  }
}

Result<> WriteBehind::settle_edits() {
  return objects_.settle(primary_ != nullptr ? primary_->committed_edits() : logged_edits_);
}

bool WriteBehind::has_changes() const {
  return has_direct_changes_ || queue_.size() > logged_ || objects_.end() > logged_edits_ ||
         (primary_ != nullptr && primary_->wants_record());
}

bool WriteBehind::before_statement(Database::Access access, std::string_view sql) {
  using enum Database::Access;
  if (is_own_) return false;
  if (access == Database::Access::schema) {
    catch_up(visible_);
    return logs_all();
  }
  const bool is_logged = access == change && logs_all();
  if (logs_all()) check_statement(sql, is_logged);
  if (is_in_batch_ || is_logged) open_transaction();
  if (access == stale_read) return false;
  if (operation_ && (access == change || queue_.size() > operation_->start)) open_savepoint();
  catch_up(queue_.size());
  if (is_logged) {
    visible_ = ++applied_;
  } else {
    has_direct_changes_ |= access == change && is_in_batch_;
  }
  return is_logged;
}

void WriteBehind::check_statement(std::string_view sql, bool is_change) {
  auto verdict = verdicts_.find(hash64(sql));
  if (verdict == verdicts_.end()) {
    is_own_ = true;
    Result<> found = check_repeatable(db_, sql, is_change);
    is_own_ = false;
    if (!db_.status()) return;
    verdict = verdicts_.emplace(hash64(sql), std::move(found)).first;
  }
  if (verdict->second || !db_.status()) return;
  // What is left for a read is to end a transaction, and that could not be undone.
  if (!operation_ || !is_change) return db_.fail_with(verdict->second.error());
  operation_->repeatable = verdict->second;
}

void WriteBehind::check_deferred() {
  if (!logs_all()) return;
  is_text_repeatable_.resize(queue_.texts().size());
  for (; checked_ < queue_.size(); ++checked_) {
    const auto text = queue_.text_of(checked_);
    if (!text || is_text_repeatable_[*text]) continue;
    catch_up(visible_);
    check_statement(queue_.texts()[*text], true);
    is_text_repeatable_[*text] = db_.status() && (!operation_ || operation_->repeatable);
  }
}

void WriteBehind::begin_operation() {
  check_deferred();
  operation_ = {queue_.size(), objects_.end(), has_direct_changes_};
}

Result<> WriteBehind::check_operation() {
  check_deferred();
  return operation_->repeatable;
}

void WriteBehind::truncate(std::size_t statements, std::uint64_t edits) {
  queue_.truncate(statements);
  objects_.undo(edits);
  for (std::size_t* count : {&applied_, &visible_, &checked_})
    *count = std::min(*count, statements);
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
  if (keep || (!operation.has_savepoint && queue_.size() == operation.start &&
               objects_.end() == operation.first_edit))
    return;
  truncate(operation.start, operation.first_edit);
  has_direct_changes_ = operation.had_direct_changes;
  db_.note_undo();
}

bool WriteBehind::fits(std::size_t weight) const {
  return queue_.live_weight() <= weight && queue_.weight() <= weight * weight_per_live_weight &&
         edit_bytes_ <= weight * edit_bytes_per_live_weight;
}

bool WriteBehind::stage() {
  if (is_staged_) return true;
  if (has_direct_changes_ || !has_changes() || !log_.has_started() || !fits(weight_max_) ||
      !db_.status()) {
    return false;
  }
  check_deferred();
  if (!db_.status()) return false;
  std::string head = objects_.encode(logged_edits_);
  edit_bytes_ += head.size();
  head += queue_.encode_texts(logged_texts_);
  log_.stage(head, queue_.bytes(logged_, queue_.size()));
  return is_staged_ = true;
}

void WriteBehind::note_logged() {
  logged_ = queue_.size();
  logged_texts_ = queue_.texts().size();
  logged_edits_ = objects_.end();
}

Result<> WriteBehind::commit_as_record() {
  check_deferred();
  TRY(db_.status());
  if (has_changes()) {
    const std::string edits = objects_.encode(logged_edits_);
    edit_bytes_ += edits.size();
    primary_->add({.fields = queue_.bytes(logged_, queue_.size()),
                   .statements = queue_.size() - logged_,
                   .superseded = queue_.superseded_since(logged_),
                   .edits = edits},
                  queue_.encode_texts_used(logged_), objects_.end());
    note_logged();
  }
  end_batch();
  return {};
}

Result<> WriteBehind::commit() {
  INVARIANT(!operation_);
  if (primary_ != nullptr) return commit_as_record();
  if (stage()) {
    if (!written_) write_staged();
    is_staged_ = false;
    const Result<> written = *std::exchange(written_, std::nullopt);
    if (written) {
      note_logged();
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

void WriteBehind::save_edits() {
  if (objects_.end() > logged_edits_) {
    db_.run("REPLACE INTO kit_edits VALUES (1, ?)", Blob{objects_.encode(logged_edits_)});
  } else if (has_saved_edits_) {
    db_.run("DELETE FROM kit_edits");
  }
}

Result<> WriteBehind::flush() {
  INVARIANT(primary_ == nullptr || (primary_->is_all_committed() && queue_.size() == logged_));
  TRY(db_.status());
  // The commit lets go of the log that has these edits.
  Result<> synced = settle_edits();
  if (synced) synced = objects_.sync();
  if (!synced) db_.fail_with(synced.error());
  open_transaction();
  catch_up(queue_.size());
  std::optional<std::uint64_t> salt;
  is_own_ = true;
  save_edits();
  if (primary_ != nullptr) {
    primary_->save_progress(db_);
  } else if (log_.is_used() || (weight_max_ > 0 && !log_.has_started())) {
    // A killed server's last commit may not be on the disk, so each start draws a salt of its own.
    salt = save_new_salt(db_);
  }
  db_.count_commit();
  run_own("COMMIT");
  TRY(db_.status());

  if (salt) log_.start_over(*salt);
  queue_.clear();
  has_saved_edits_ = std::exchange(logged_edits_, objects_.end()) < objects_.end();
  logged_ = logged_texts_ = edit_bytes_ = applied_ = visible_ = checked_ = 0;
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
  truncate(logged_, logged_edits_);
  applied_ = 0;
  is_own_ = is_in_transaction_ = is_in_batch_ = has_direct_changes_ = is_staged_ = false;
  db_.note_undo();
}

}  // namespace perdure::kit::sqlite
