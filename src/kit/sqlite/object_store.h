#pragma once

#include <deque>
#include <future>
#include <optional>
#include <unordered_map>
#include <vector>

#include "kit/sqlite/committed_objects.h"
#include "kit/sqlite/object_checksums.h"
#include "volumes/record_log.h"

namespace perdure::kit::sqlite {

/// A database's Objects. An edit waits in memory, where reads see it, until it is committed. Edits
/// are numbered from 0, in the order in which they were made.
class ObjectStore final : public Objects {
 public:
  /// 2 brought the far parts and the backlog.
  static constexpr std::int64_t format = 2;
  /// Row 1 of `kit_edits` has the edits of a batch that was committed by a flush, until the next
  /// flush.
  static constexpr const char* schema = R"(
    CREATE TABLE kit_checksums (
      object INT, span INT, sums BLOB, PRIMARY KEY (object, span)) WITHOUT ROWID;
    CREATE TABLE kit_edits (id INTEGER PRIMARY KEY, edits BLOB);
  )";

  ObjectStore(Database& database, Path parent);

  /// For a replicated volume, whose edits must fit on a quorum of its members' disks.
  void set_shard_room(std::function<volumes::Room()> room) { shard_room_ = std::move(room); }
  [[nodiscard]] CommittedObjects& committed() { return files_; }

  Result<std::string> read(std::uint64_t object, std::uint64_t offset, std::size_t size) override;
  Result<> write(std::uint64_t object, std::uint64_t offset, std::string_view bytes) override;
  Result<> clear(std::uint64_t object, std::uint64_t offset, std::uint64_t size) override;
  Result<> allocate(std::uint64_t object, std::uint64_t offset, std::uint64_t size) override;

  /// The next edit's number.
  [[nodiscard]] std::uint64_t end() const { return first_ + waiting_.size(); }
  /// Adds the edits among these StatementFields, whose checksums the database has.
  Result<> restore(std::string_view fields);
  /// The StatementFields of the edits from this one on.
  [[nodiscard]] std::string encode(std::uint64_t first) const;
  /// Takes back the edits from this one on.
  void undo(std::uint64_t first);
  /// The edits before this one are committed, and go to the files. After ENOSPC the rest wait on.
  Result<> settle(std::uint64_t end);
  Result<> sync();
  /// Gives a sync of the edits that the files have, which any thread may run, and which `sync` then
  /// waits for. Until that, it gives the same one. It is not valid if there is nothing to sync.
  std::shared_future<Result<>> sync_ahead();
  [[nodiscard]] bool has_synced_ahead() const;
  [[nodiscard]] bool is_syncing_ahead() const { return ahead_.valid() && !has_synced_ahead(); }
  /// Whether that has left so few edits that a flush can save them, and need not sync.
  [[nodiscard]] bool may_skip_sync() const;
  /// If so, in place of `sync`. Gives their StatementFields.
  Result<std::string> skip_sync();

 private:
  struct Waiting {
    /// It views `bytes`, so it must not move.
    Edit edit;
    std::string bytes;
  };

  Result<> take_room(const Edit& edit);
  Result<> take_room_to_allocate(const Edit& edit);
  [[nodiscard]] bool may_add_files() const;
  /// Those blocks cannot be read. A copy gives way to another, unless none has them.
  std::unexpected<Error> damage(std::uint64_t object, const std::vector<std::uint64_t>& blocks,
                                std::string_view how);
  /// From the first up to, and without, `end`. They are checked.
  Result<std::string> read_blocks(std::uint64_t object, std::uint64_t first, std::uint64_t end);
  Result<> make(const Edit& edit);
  void add(const Edit& edit);
  void forget(const Edit& edit);

  Database& db_;
  Path parent_;
  CommittedObjects files_;
  ObjectChecksums checksums_;
  /// The edits that the files lack, the first one's number, and the same by object.
  std::deque<Waiting> waiting_;
  std::uint64_t first_ = 0;
  std::unordered_map<std::uint64_t, std::vector<const Edit*>> waiting_for_;
  /// It, or an earlier sync, has the edits before that number.
  std::shared_future<Result<>> ahead_;
  std::uint64_t synced_ahead_ = 0;
  /// While `ahead_` is valid: the edits that the files have taken since, unless those are many.
  std::optional<std::string> stragglers_;
  /// What the waiting edits may take on the disk.
  std::uint64_t waiting_bytes_ = 0;
  /// So much may be written before the disk is asked again what it has free.
  std::uint64_t room_bytes_ = 0;
  /// Less than `size_max` only if `ulimit -f` is less than a part.
  std::uint64_t end_max_;
  std::function<volumes::Room()> shard_room_;
  /// What has been allocated since the last sync, and between that and the one before. The shard's
  /// room may not show it yet.
  std::array<std::uint64_t, 2> allocated_bytes_{};
};

}  // namespace perdure::kit::sqlite
