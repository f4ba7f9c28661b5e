#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "kit/sqlite/database.h"
#include "servers/storage/files/object_table.h"
#include "servers/storage/pinned/log/intent.h"

namespace perdure::servers::storage {

/// The times that a file had once the intent with this number was applied to it. Only release 0.2.0
/// recorded them.
struct TimesLeft {
  std::int64_t number = 0;
  std::int64_t modified_ns = 0;
  std::int64_t changed_ns = 0;
  /// No record crosses a sector.
  std::int64_t unused = 0;
};

struct Edit {
  std::int64_t number = 0;
  Intent intent;
  std::optional<TimesLeft> left;
};
/// One file's, in order.
using Edits = std::span<const Edit>;

/// The changes that are committed, but not known to be safe in the files, under rising numbers.
///
/// They are rows of the table `intents`, added by deferred statements. Most are dropped before
/// those have run. A large payload goes to a ring in a file of its own, which is synced before the
/// row that points into it.
class IntentLog {
 public:
  static constexpr std::int64_t ring_bytes = 128 << 20;

  IntentLog(kit::sqlite::Database& database, Path ring_file)
      : database_(database), ring_file_(std::move(ring_file)) {}

  Result<> start();
  /// The highest number so far.
  [[nodiscard]] std::int64_t newest() const { return newest_; }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  /// False once that intent has been dropped.
  [[nodiscard]] bool has(std::int64_t number) const;
  [[nodiscard]] bool has_any_up_to(std::int64_t number) const {
    return !entries_.empty() && entries_.begin()->first <= number;
  }
  /// In order. With no object, those of all.
  Result<std::vector<Edit>> load(std::optional<ObjectId> object = {});

  /// Gives its number.
  std::int64_t add(Intent& intent);
  /// Replaces the one that has this number. It no longer needs the ring.
  void save(const Edit& edit);
  /// It may be repeated.
  void drop(std::int64_t number);

  Result<> before_commit();
  /// Only now may the room of dropped intents be used again.
  void after_commit();
  void after_rollback();

 private:
  struct Entry {
    /// The statement that adds it.
    kit::sqlite::Ticket added;
    /// Where its payload starts in the ring.
    std::optional<std::int64_t> ring_start;
    /// In the open batch.
    bool is_dropped = false;
  };

  /// Empty if the payload is small, or there is no room in the ring or on the disk.
  std::optional<Intent::InRing> put_in_ring(std::string_view payload);
  void leave_ring(Entry& entry);
  Result<std::string> read_ring(const Intent::InRing& place) const;

  kit::sqlite::Database& database_;
  std::map<std::int64_t, Entry> entries_;
  /// In the open batch.
  std::vector<std::int64_t> dropped_;
  /// The highest number given, and the highest committed.
  std::int64_t newest_ = 0;
  std::int64_t committed_ = 0;
  /// The statement of the last intent that was the newest when it was dropped.
  kit::sqlite::Ticket newest_added_;

  Path ring_file_;
  Fd ring_;
  /// Positions count on from lap to lap.
  std::int64_t ring_end_ = 0;
  /// Those of the entries.
  std::multiset<std::int64_t> ring_starts_;
  bool needs_sync_ = false;
  bool has_synced_name_ = false;
};

}  // namespace perdure::servers::storage
