#include "kit/sqlite/background_flush.h"

namespace perdure::kit::sqlite {

const Result<>& BackgroundFlush::finish() {
  std::call_once(once_, [this] {
    result_ = commit();
    is_finished_ = true;
  });
  return result_;
}

Result<> BackgroundFlush::commit() {
  const std::scoped_lock lock(connection_->mutex);
  if (!connection_->database) connection_->database = TRY(connection_->join());
  Database& database = *connection_->database;
  database.run("BEGIN IMMEDIATE");
  std::vector<std::string_view> texts;
  database.run_encoded(fields_, texts);
  note_(database);
  database.count_commit();
  database.run("COMMIT");
  Result<> committed = database.status();
  if (!committed && committed.error().code == ENOSPC) database.roll_back();
  return committed;
}

Result<> BackgroundFlush::finish_and_checkpoint() {
  if (!finish()) return {};
  const std::scoped_lock lock(connection_->mutex);
  Database& database = *connection_->database;
  const Result<> done = database.needs_checkpoint() ? database.checkpoint() : Result<>();
  if (done || done.error().code != ENOSPC) return done;
  database.roll_back();
  return {};
}

}  // namespace perdure::kit::sqlite
