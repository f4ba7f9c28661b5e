#pragma once

#include <map>

#include "kit/sqlite/database.h"
#include "servers/storage/operations/request.h"

namespace perdure::servers::storage {

/// A shared mapping shows a snapshot, so it would miss a write that Linux shows. Its process holds
/// a **guard**: a handle that makes every change to the mapped bytes fail with ETXTBSY.
class Guards {
 public:
  struct File {
    ObjectId id;
    std::int64_t size = 0;
  };
  /// The file at a path from the call's handle.
  using Find = std::function<Result<File>(const kit::Call&, std::string_view path)>;

  Guards(kit::sqlite::Database& database, Find find)
      : database_(database), find_(std::move(find)) {}

  Result<> start();
  /// After a batch is undone.
  void load();

  /// Guards the file's bytes before `end`.
  void add(ProcessId process, ObjectId file, std::int64_t end);
  /// For any handle.
  void close(kit::Context& context, const kit::Holder& holder, const kit::Object& object);
  /// Of one process, or of all.
  void close_all(kit::Context& context, std::optional<ProcessId> process);

  /// Fails if the call would change guarded bytes.
  [[nodiscard]] Result<> check(const kit::Call& call) const;
  /// Neither munmap nor an exit waits for its close. So such a call waits a little for that.
  /// A new guard likewise waits for another process's burst, whose writes have already returned.
  /// Those cannot fail, so one that comes later still waits for as long as the guard lasts,
  /// unless its process is killed.
  [[nodiscard]] bool must_wait(const kit::Call& call);
  /// For each call that has run. It takes out a promise for a file that a guard waits for.
  void note_outcome(const kit::Call& call, kit::Outcome& outcome);
  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }

 private:
  /// One process's, on one file.
  struct Guard {
    std::int64_t handles = 0;
    std::int64_t end = 0;
  };
  using Key = std::pair<ObjectId, ProcessId>;

  struct Promise {
    ObjectId file;
    std::int64_t start = 0;
    Duration given_at{};
    bool is_last = false;
  };

  [[nodiscard]] bool ends_bursts(const kit::Call& guard);
  void save(Key key, Guard guard);
  [[nodiscard]] Result<std::optional<Key>> find_conflict(const kit::Call& call) const;

  kit::sqlite::Database& database_;
  Find find_;
  std::map<Key, Guard> guards_;
  /// The latest for each handle that may be in a burst.
  std::map<kit::Holder, Promise> promises_;
  /// Since when each has waited.
  std::map<kit::Holder, Duration> waiters_;
};

}  // namespace perdure::servers::storage
