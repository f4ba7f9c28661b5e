#include "kit/sqlite/write_behind.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <utility>

#include "base/hash.h"
#include "base/invariant.h"
#include "kit/copies/primary.h"
#include "kit/sqlite/object_store.h"
#include "kit/sqlite/redo.h"
#include "kit/sqlite/repeatable.h"

namespace perdure::kit::sqlite {
namespace {

/// Superseded statements take no room in the database, but a restart runs them all.
constexpr std::size_t weight_per_live_weight = 4;
/// Edits take none there either, and are redone at the speed of the disk.
constexpr std::size_t edit_bytes_per_live_weight = 32;
/// A background flush, what gathers meanwhile, and one more batch.
constexpr std::size_t weights_on_a_roomy_disk = 3;

/// The log is opened before it is written, so that the sync hears of any failed write-back.
Result<std::shared_future<Result<>>> prepare_sync(const Database& database) {
  const Path path = Path(database.file()) += "-wal";
  return std::async(std::launch::deferred,
                    [path, log = TRY(open_file(path, O_RDONLY))]() -> Result<> {
                      if (::fdatasync(log.get()) == 0) return {};
                      // Whatever the cause, a later sync may succeed without these pages.
                      return fail(EIO, "{}",
                                  fail_errno("cannot sync {}", path.string()).error().message);
                    })
      .share();
}

}  // namespace

WriteBehind::WriteBehind(Database& database, copies::Primary* primary)
    : db_(database),
      queue_(database.deferred()),
      objects_(database.object_store()),
      primary_(primary),
      log_(database.file()),
      logged_edits_(objects_.end()) {
  if (primary_ == nullptr && has_last_row_id(db_)) db_.watch().note_last_row_id();
  db_.before_statements(std::bind_front(&WriteBehind::before_statement, this));
}

WriteBehind::~WriteBehind() { db_.before_statements(nullptr); }

void WriteBehind::begin() {
  // A server that is stopping may begin again over a batch whose record has been written.
  if (written_) std::ignore = commit();
  if (background_ && background_->flush->is_finished()) finish_background();
  if (pending_sync_.valid() && pending_sync_.wait_for(0s) == std::future_status::ready) {
    finish_sync();
  }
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
  if (visible_ > 0 || access > stale_row) finish_background();
  if (access == schema) {
    catch_up(visible_);
    return logs_all();
  }
  const bool is_logged = access == change && logs_all();
  if (logs_all()) check_statement(sql, is_logged);
  if (is_in_batch_ || is_logged) open_transaction();
  if (access <= stale_read) return false;
  if (operation_ && (access == change || queue_.size() > operation_->start)) open_savepoint();
  catch_up(queue_.size());
  if (is_logged) {
    visible_ = ++applied_;
  } else {
    has_direct_changes_ |= access == change && is_in_batch_;
  }
  return is_logged;
}

Result<> WriteBehind::verdict_on(std::string_view sql, bool is_change) {
  auto verdict = verdicts_.find(hash64(sql));
  if (verdict == verdicts_.end()) {
    is_own_ = true;
    Result<> found = check_repeatable(db_, sql, is_change);
    is_own_ = false;
    if (!db_.status()) return {};
    verdict = verdicts_.emplace(hash64(sql), std::move(found)).first;
  }
  return verdict->second;
}

void WriteBehind::check_statement(std::string_view sql, bool is_change) {
  const Result<> verdict = verdict_on(sql, is_change);
  if (verdict || !db_.status()) return;
  // What is left for a read is to end a transaction, and that could not be undone.
  if (!operation_ || !is_change) return db_.fail_with(verdict.error());
  operation_->repeatable = verdict;
}

void WriteBehind::check_deferred() {
  is_text_sound_.resize(queue_.texts().size());
  for (; checked_ < queue_.size(); ++checked_) {
    const auto text = queue_.text_of(checked_);
    if (!text || is_text_sound_[*text]) continue;
    finish_background();
    catch_up(visible_);
    db_.check_compiles(queue_.texts()[*text], queue_.arguments_of(checked_));
    if (logs_all()) {
      check_statement(queue_.texts()[*text], true);
    } else if (!verdict_on(queue_.texts()[*text], true)) {
      // Run again from the log, it would store something else. So SQLite must commit it.
      has_direct_changes_ = true;
      continue;
    }
    is_text_sound_[*text] = db_.status() && (!operation_ || operation_->repeatable);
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

bool WriteBehind::fits(std::size_t weight, const Background& apart) const {
  return queue_.live_weight() <= apart.live_weight + weight &&
         queue_.weight() <= apart.weight + weight * weight_per_live_weight &&
         edit_bytes_ <= std::min(weight, weight_max_) * edit_bytes_per_live_weight;
}

bool WriteBehind::is_nearly_full() const {
  return !fits(weight_max_ - weight_max_ / 4, background_.value_or(Background{}));
}

bool WriteBehind::is_overfull() const {
  return !is_roomy_ || !fits(2 * weight_max_, background_.value_or(Background{}));
}

bool WriteBehind::may_log_batch() const {
  if (!db_.watch().pragma().empty() || db_.watch().has_last_row_id()) return false;
  return fits(weight_max_, {}) ||
         (is_roomy_ && queue_.weight_of(logged_, queue_.size()) <= weight_max_ &&
          fits(weight_max_ * weights_on_a_roomy_disk, {}));
}

bool WriteBehind::stage() {
  if (is_staged_) return true;
  if (has_direct_changes_ || !has_changes() || !log_.has_started() || !may_log_batch())
    return false;
  check_deferred();
  if (has_direct_changes_) return false;
  std::string head = objects_.encode(logged_edits_);
  const std::size_t edit_bytes = head.size();
  head += queue_.encode_texts(logged_texts_);
  if (log_.would_reach_previous(head.size() + queue_.bytes(logged_, queue_.size()).size())) {
    finish_background();
  }
  if (!db_.status() || has_background_failed_) return false;
  edit_bytes_ += edit_bytes;
  log_.stage(head, queue_.bytes(logged_, queue_.size()));
  return is_staged_ = true;
}

void WriteBehind::note_logged() {
  logged_ = queue_.size();
  logged_texts_ = queue_.texts().size();
  logged_edits_ = objects_.end();
}

Result<> WriteBehind::commit_as_record() {
  if (has_changes()) texts_.number_new_texts();
  check_deferred();
  if (const std::string& pragma = db_.watch().pragma(); !pragma.empty()) {
    db_.fail_with({EINVAL, "a replicated server may not set PRAGMA " + pragma});
  }
  TRY(db_.status());
  if (has_changes()) {
    const std::string edits = objects_.encode(logged_edits_);
    edit_bytes_ += edits.size();
    const std::optional<std::string> numbers = texts_.encode_numbers(logged_);
    primary_->add({.fields = queue_.bytes(logged_, queue_.size()),
                   .statements = queue_.size() - logged_,
                   .superseded = queue_.superseded_since(logged_),
                   .edits = edits,
                   .text_numbers = numbers ? std::string_view(*numbers) : ""},
                  numbers ? "" : queue_.encode_texts_used(logged_), objects_.end());
    texts_.on_logged();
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

void WriteBehind::save_edits(std::string unsynced) {
  if (objects_.end() > logged_edits_) {
    db_.run("REPLACE INTO kit_edits VALUES (1, ?)", Blob{objects_.encode(logged_edits_)});
  } else if (has_saved_edits_) {
    db_.run("DELETE FROM kit_edits WHERE id = 1");
  }
  objects_.committed().save(std::move(unsynced));
}

Result<> WriteBehind::flush(Sync sync) {
  INVARIANT(primary_ == nullptr ? sync == Sync::now
                                : primary_->is_all_committed() && queue_.size() == logged_);
  finish_background();
  finish_sync();
  second_connection_.reset();
  TRY(db_.status());
  // The commit lets go of the log that has these edits.
  const Result<std::string> unsynced = [&]() -> Result<std::string> {
    TRY(settle_edits());
    if (sync == Sync::later && objects_.may_skip_sync()) return objects_.skip_sync();
    TRY(objects_.sync());
    return "";
  }();
  if (!unsynced) db_.fail_with(unsynced.error());
  const bool has_unsynced = unsynced && !unsynced->empty();
  std::shared_future<Result<>> later;
  if (sync == Sync::later && !db_.lacks_seal_table()) later = prepare_sync(db_).value_or(later);
  open_transaction();
  catch_up(queue_.size());
  std::optional<std::uint64_t> salt;
  is_own_ = true;
  save_edits(unsynced.value_or(""));
  if (primary_ != nullptr) {
    primary_->begin_flush().save(db_);
  } else if (log_.is_used() || (weight_max_ > 0 && !log_.has_started())) {
    // A killed server's last commit may not be on the disk, so each start draws a salt of its own.
    salt = save_new_salt(db_);
  }
  db_.count_commit();
  {
    const Hold leaving = later.valid() ? db_.leave_commit_unsynced() : Hold();
    run_own("COMMIT");
  }
  TRY(db_.status());

  if (salt) log_.start_over(*salt);
  pending_sync_ = std::move(later);
  if (primary_ != nullptr && !pending_sync_.valid()) primary_->end_flush();
  queue_.drop(queue_.size());
  has_saved_edits_ = std::exchange(logged_edits_, objects_.end()) < objects_.end() || has_unsynced;
  logged_ = logged_texts_ = edit_bytes_ = applied_ = visible_ = checked_ = 0;
  is_in_transaction_ = is_in_batch_ = has_direct_changes_ = has_background_failed_ = false;
  make_seal_table_if_due();
  return {};
}

void WriteBehind::finish_sync() {
  if (!pending_sync_.valid()) return;
  const Result<> synced = std::exchange(pending_sync_, {}).get();
  synced ? primary_->end_flush() : db_.fail_with(synced.error());
}

// Each try reads the whole database, so they come ever more rarely. A failure is the next batch's.
void WriteBehind::make_seal_table_if_due() {
  if (db_.lacks_seal_table() && std::has_single_bit(++flushes_without_seal_table_)) {
    finish_sync();
    is_own_ = true;
    std::ignore = db_.recover_seals();
    is_own_ = false;
  }
}

std::shared_ptr<BackgroundFlush> WriteBehind::flush_in_background() {
  INVARIANT(primary_ == nullptr || primary_->is_all_committed());
  finish_background();
  finish_sync();
  // A small flush takes less than a second connection does. And calls that have had most of these
  // statements run would wait for them to be run again.
  if (!is_roomy_ || !is_nearly_full() || applied_ > logged_ / 2 || logged_ != queue_.size() ||
      edit_bytes_ > 0 || has_saved_edits_ || has_background_failed_ || !db_.status()) {
    return nullptr;
  }
  abandon_transaction();
  std::function<void(Database&)> note;
  if (primary_ != nullptr) {
    note = std::bind_front(&copies::Progress::save, primary_->begin_flush());
  } else {
    note = [next = log_.begin_segment()](Database& database) { save_segment(database, next); };
    logged_texts_ = 0;
  }
  if (!second_connection_)
    second_connection_ = std::make_shared<BackgroundFlush::Connection>(db_.joiner());
  background_ = {std::make_shared<BackgroundFlush>(second_connection_, queue_.encode_live(), note),
                 queue_.size(), queue_.weight(), queue_.live_weight()};
  return background_->flush;
}

void WriteBehind::finish_background() {
  if (!background_) return;
  const Background background = *std::exchange(background_, std::nullopt);
  // It has only read, and may see the database as it was before.
  abandon_transaction();
  if (const Result<>& flushed = background.flush->finish(); !flushed) {
    if (flushed.error().code != ENOSPC) db_.fail_with(flushed.error());
    has_background_failed_ = true;
    return;
  }
  queue_.drop(background.statements);
  for (std::size_t* count : {&logged_, &visible_, &checked_}) {
    *count -= std::min(*count, background.statements);
  }
  if (operation_) operation_->start -= background.statements;
  if (primary_ != nullptr) primary_->end_flush();
}

void WriteBehind::abandon_transaction() {
  if (std::exchange(is_in_transaction_, false)) run_own("ROLLBACK");
  visible_ = std::max(visible_, std::exchange(applied_, 0));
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
