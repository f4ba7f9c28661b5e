#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kit/copies/folder.h"
#include "kit/sqlite/committed_objects.h"
#include "kit/sqlite/record.h"
#include "kit/sqlite/text_table.h"

namespace perdure::kit::copies {

/// Runs committed records on a copy's database and objects. Edits are made at once. Statements wait
/// for the flush, so that those which later batches supersede are never run.
class Applier {
 public:
  /// A folder with no database gets an empty one.
  static Result<std::unique_ptr<Applier>> open(const Folder& folder);
  Applier(std::unique_ptr<sqlite::Database> database, Progress progress);

  [[nodiscard]] Stamp applied() const { return progress_.stamp; }
  [[nodiscard]] Stamp flushed() const { return flushed_; }
  [[nodiscard]] sqlite::Database& database() { return *db_; }

  // After ENOSPC either may be repeated.

  /// It must follow `applied`. Returns whether it asks for a digest.
  Result<bool> apply(const sqlite::Record& record);
  Result<> flush();
  [[nodiscard]] bool wants_flush() const;
  /// From now on, SQLite's log is left for whoever opens the database next, unless it is very long.
  void skip_checkpoints();

 private:
  /// As in sqlite::Changes.
  struct Batch {
    std::string text_numbers;
    std::string fields;
  };

  Result<bool> take(std::string_view batch);
  Result<> commit();

  std::unique_ptr<sqlite::Database> db_;
  sqlite::CommittedObjects& files_;
  Progress progress_;
  Stamp flushed_;
  sqlite::TextTable texts_{*db_};
  /// Those since the flush, and whether each of their statements is superseded.
  std::vector<Batch> batches_;
  std::vector<bool> is_moot_;
  /// Their size, with and without their edits.
  std::size_t all_bytes_ = 0;
  std::size_t statement_bytes_ = 0;
  bool skips_checkpoints_ = false;
  std::uint64_t flushes_without_seal_table_ = 0;
};

}  // namespace perdure::kit::copies
