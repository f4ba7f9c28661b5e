#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "kit/sqlite/database.h"
#include "servers/storage/shared/edits.h"

namespace perdure::servers::storage {

/// The changes that are promised, but not known to be safe in the files, under rising numbers.
///
/// They are rows of the table `intents`, added by deferred statements. Most are trimmed before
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
  [[nodiscard]] bool is_empty() const {
    return !database_.value<int>("SELECT 1 FROM intents LIMIT 1");
  }
  /// False once that intent has been dropped.
  [[nodiscard]] bool has(std::int64_t number) const {
    return database_.value<int>("SELECT 1 FROM intents WHERE number = ?", number).has_value();
  }
  /// In order. With no object, those of all.
  Result<std::vector<Edit>> load(std::optional<ObjectId> object = {});

  /// Gives its number. A change of names is exempt from `trim`, as is an edit with no cache epoch.
  std::int64_t add(Intent& intent);
  void add_times(const TimesLeft& times);
  /// Replaces the one that has this number. It no longer needs the ring.
  void save(std::int64_t number, const Intent& intent);
  /// The same, with its times. It is exempt until the next start.
  void exempt(const Edit& edit);

  /// Deletes the edits up to this number.
  void trim(std::int64_t last);
  /// Whether that has been committed.
  [[nodiscard]] bool is_trimmed(std::int64_t last) const { return last <= trimmed_; }
  /// The same for one object's.
  void drop(ObjectId object, std::int64_t last);
  void drop(std::int64_t number);

  Result<> before_commit();
  /// Only now may the room of trimmed intents be used again.
  void after_commit();
  void after_rollback();

 private:
  /// An edit that has not been trimmed.
  struct Entry {
    std::int64_t number = 0;
    /// The statements that add it and its times.
    kit::sqlite::Ticket added;
    kit::sqlite::Ticket timed;
    /// It needs nothing in the ring before this position.
    std::int64_t ring_start = 0;
  };

  /// Empty if the payload is small, or there is no room in the ring or on the disk.
  std::optional<Intent::InRing> put_in_ring(std::string_view payload);
  Result<std::string> read_ring(const Intent::InRing& place) const;

  kit::sqlite::Database& database_;
  std::deque<Entry> entries_;
  /// The highest number given, and the highest committed.
  std::int64_t newest_ = 0;
  std::int64_t committed_ = 0;
  /// What `trim` has been given, in the open batch and in committed ones.
  std::int64_t trimming_ = 0;
  std::int64_t trimmed_ = 0;

  Path ring_file_;
  Fd ring_;
  /// Positions count on from lap to lap.
  std::int64_t ring_end_ = 0;
  bool needs_sync_ = false;
  bool has_synced_name_ = false;
};

}  // namespace perdure::servers::storage
