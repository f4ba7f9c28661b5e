#pragma once

#include <map>

#include "kit/copies/losses.h"
#include "kit/sqlite/database.h"
#include "kit/sqlite/object_files.h"

namespace perdure::kit::sqlite {

/// A database's objects as the committed edits leave them: their files, and a **backlog** of the
/// edits for which the disk has had no room. An edit waits only behind those of its own object, so
/// a removal always frees its space.
///
/// An edit that lacks an inode does not hold up a flush either. That saves the backlog as row 2 of
/// `kit_edits`. So it may the edits that it has not synced, which are a backlog at the next start.
class CommittedObjects {
 public:
  /// More than a shard's log holds.
  static constexpr std::size_t backlog_bytes_max = 128 << 20;

  CommittedObjects(Database& database, const Path& parent)
      : db_(database), folder_(parent), files_(parent) {}
  /// Reads the backlog of the last flush.
  Result<> load();

  [[nodiscard]] ObjectFiles& files() { return files_; }
  [[nodiscard]] std::size_t backlog_bytes() const { return backlog_bytes_; }

  // These are as in ObjectFiles. After ENOSPC they may be repeated.

  Result<std::string> read(std::uint64_t object, std::uint64_t offset, std::size_t size);
  Result<> apply(const Edit& edit);
  Result<> sync();
  /// In the transaction that follows each `sync`. If there is no backlog, `unsynced` may have the
  /// StatementFields of the edits since then.
  void save(std::string unsynced = {});

 private:
  void put_off(const Edit& edit);
  Result<> write_to_file(const Edit& edit);
  void forget_losses_under(const Edit& edit);

  Database& db_;
  copies::Folder folder_;
  /// As of `load`. The list gains none while the database is open.
  copies::Losses losses_;
  ObjectFiles files_;
  /// The StatementFields of each object's edits.
  std::map<std::uint64_t, std::string> backlog_;
  std::size_t backlog_bytes_ = 0;
  bool has_had_backlog_ = false;
};

}  // namespace perdure::kit::sqlite
