#include "kit/copies/applier.h"

#include <bit>

#include "base/invariant.h"
#include "kit/sqlite/database_room.h"
#include "kit/sqlite/object_store.h"

namespace perdure::kit::copies {
namespace {

// A failover waits for a flush.
constexpr std::size_t statement_bytes_max = 2 << 20;
constexpr std::size_t all_bytes_max = 16 << 20;

}  // namespace

Result<std::unique_ptr<Applier>> Applier::open(const Folder& folder) {
  auto database = TRY(folder.open_database());
  if (const auto found = Progress::read(*database); !found && found.error().code == ENODATA) {
    database->run("BEGIN");
    Progress().create(*database);
    database->count_commit();
    database->run("COMMIT");
  }
  Progress progress = TRY(Progress::read(*database));
  // A killed process may have written its last commit, and not synced it.
  TRY(database->sync_logs());
  database->reserve_log_index();
  return std::make_unique<Applier>(std::move(database), std::move(progress));
}

Applier::Applier(std::unique_ptr<sqlite::Database> database, Progress progress)
    : db_(std::move(database)),
      files_(db_->object_store().committed()),
      progress_(std::move(progress)),
      flushed_(progress_.stamp) {}

Result<bool> Applier::apply(const sqlite::Record& record) {
  INVARIANT(record.previous == applied());
  // A server that ended amid a batch leaves parts that count for nothing.
  if (record.is_first_part && record.is_last_part) {
    const bool asks_for_digest = TRY(take(record.part));
    progress_ = {.stamp = record.stamp};
    return asks_for_digest;
  }
  if (!record.is_last_part) {
    if (record.is_first_part) progress_.parts.clear();
    progress_.parts += record.part;
    progress_.stamp = record.stamp;
    return false;
  }
  return apply({record.stamp, record.previous, true, true,
                std::string(progress_.parts).append(record.part)});
}

Result<bool> Applier::take(std::string_view batch) {
  const auto changes = TRY(sqlite::Changes::decode(batch));
  TRY(sqlite::for_each_edit(changes.edits,
                            std::bind_front(&sqlite::CommittedObjects::apply, &files_)));
  batches_.push_back({std::string(changes.text_numbers), std::string(changes.fields)});
  all_bytes_ += batch.size();
  statement_bytes_ += changes.fields.size();
  is_moot_.resize(is_moot_.size() + changes.statements);
  for (const std::uint64_t back : changes.superseded) {
    if (back < is_moot_.size()) is_moot_[is_moot_.size() - 1 - back] = true;
  }
  return changes.asks_for_digest;
}

bool Applier::wants_flush() const {
  return statement_bytes_ >= statement_bytes_max || all_bytes_ >= all_bytes_max;
}

void Applier::skip_checkpoints() {
  skips_checkpoints_ = true;
  db_->skip_checkpoint_at_close();
}

Result<> Applier::flush() {
  if (db_->has_moved()) return fail(EIO, "{} has been removed or replaced", db_->file().string());
  if (flushed_ == applied()) return {};
  TRY(files_.sync());
  const Result<> committed = commit();
  if (!committed && committed.error().code != ENOSPC) return committed;
  if (committed) {
    flushed_ = applied();
    batches_.clear();
    is_moot_.clear();
    all_bytes_ = statement_bytes_ = 0;
  } else {
    db_->roll_back();
  }
  // On a full disk this lets the next try reuse SQLite's log.
  if (!committed || (skips_checkpoints_ ? db_->needs_checkpoint() : db_->wants_checkpoint())) {
    const Result<> moved = db_->checkpoint();
    if (!moved && moved.error().code != ENOSPC) return moved;
    db_->roll_back();
  }
  TRY(committed);
  TRY(shrink_copy(*db_));
  // A full disk may have cost it the table. Each try reads the whole database.
  if (db_->lacks_seal_table() && std::has_single_bit(++flushes_without_seal_table_)) {
    TRY(db_->recover_seals());
  }
  // A node has dozens of copies, and the next flush needs few of these pages.
  db_->script("PRAGMA shrink_memory");
  return {};
}

Result<> Applier::commit() {
  db_->run("BEGIN");
  std::size_t next = 0;
  const std::function<bool()> is_skipped = [&] { return is_moot_.at(next++); };
  std::vector<std::string_view> texts;
  for (const auto& [text_numbers, fields] : batches_) {
    texts.clear();
    texts_.decode_numbers(text_numbers, texts);
    db_->run_encoded(fields, texts, is_skipped);
  }
  files_.save();
  progress_.save(*db_);
  db_->count_commit();
  db_->run("COMMIT");
  return db_->status();
}

}  // namespace perdure::kit::copies
