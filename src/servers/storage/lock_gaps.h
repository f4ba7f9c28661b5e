#pragma once

#include <map>
#include <vector>

#include "kit/sqlite/database.h"
#include "servers/storage/objects.h"

namespace perdure::servers::storage {

/// While no server runs, the host's programs can take a process's locks, and that leaves no trace.
/// What they changed meanwhile does. A lock may guard any file, so its holder must not replace
/// bytes from such a gap that it has not read.
class LockGaps {
 public:
  LockGaps(kit::sqlite::Database& database, Objects& objects)
      : database_(database), objects_(objects) {}

  /// Gives every process that holds a lock the gap from `began_ns` until now, if there is one.
  /// That time is of a file in the server's `folder`. The files under `root` may have another
  /// clock.
  void start(std::optional<std::int64_t> began_ns, bool follows_stop, const Inode& folder,
             const Inode& root);
  /// Call it after a release. A process's gaps end with its last lock.
  void forget_if_unlocked(ProcessId process);

  void note_read(ProcessId process, const Inode& file, std::int64_t offset, std::int64_t count);
  /// EIO if that may undo what another holder of the lock did.
  Result<> may_overwrite(ProcessId process, const Inode& file, const Status& status);

 private:
  struct Gap {
    /// Since 1970.
    std::int64_t began_ns = 0;
    std::int64_t ended_ns = 0;
  };
  struct Holder {
    std::vector<Gap> gaps;
    /// By device and number, how far it has read each file from those gaps, from its beginning and
    /// since this start.
    std::map<std::pair<std::uint64_t, std::uint64_t>, std::int64_t> read;

    [[nodiscard]] bool has_read(const Inode& file, std::int64_t size) const;
    [[nodiscard]] bool has_missed(const Status& file) const;
  };

  /// Whether it has a lock on this file, or on one whose name this continues, as a database's
  /// journal does. That lock is later than the gap, or a start has found its file unchanged.
  [[nodiscard]] bool has_own_lock(ProcessId process, const Inode& file);

  kit::sqlite::Database& database_;
  Objects& objects_;
  std::map<ProcessId, Holder> holders_;
};

}  // namespace perdure::servers::storage
