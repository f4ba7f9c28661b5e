#pragma once

#include <map>
#include <optional>

#include "kit/sqlite/database.h"
#include "servers/storage/files/inode.h"

namespace perdure::servers::storage {

/// Counts the changes to each disk below the root, in an extended attribute of its top folder. The
/// table `disk_marks` has the last count that was synced there. Only an old snapshot has less.
/// A count is never less than the time at which it was raised.
///
/// Where the server can set none, as on a top that is another user's, that folder's time of change
/// is the count. This also serves for such a root.
///
/// It keeps no descriptor of a disk, which would stand in the way of `umount`.
class DiskMarks {
 public:
  struct Mark {
    /// From the root. A disk and its clone differ only in this.
    std::string path;
    std::string disk;
    /// It names the attribute, since several servers may share a disk. 0 for a time.
    std::uint32_t id = 0;
    std::int64_t count = 0;
  };
  struct Raised {
    Inode top;
    Mark mark;
  };

  DiskMarks(kit::sqlite::Database& database, Inode root)
      : database_(database), root_(std::move(root)) {}

  /// ENODEV if an old snapshot is mounted. `id` is for the disks that have no mark yet.
  Result<> start(std::uint32_t id, bool is_new_volume);
  [[nodiscard]] bool is_old(const std::string& path, const Inode& top) const;

  /// For a file that has just been changed. Sync the top, and then call `note_synced`.
  [[nodiscard]] std::optional<Raised> raise(const Inode& file) const;
  /// The same for a file on a root that takes no attribute.
  [[nodiscard]] std::optional<Raised> raise_root() const;
  /// Call it in a transaction.
  void note_synced(const Mark& mark);

 private:
  kit::sqlite::Database& database_;
  Inode root_;
  std::uint32_t id_ = 0;
  /// By path and disk.
  std::map<std::pair<std::string, std::string>, Mark> synced_;
};

}  // namespace perdure::servers::storage
