#pragma once

#include <map>
#include <optional>
#include <set>

#include "kit/sqlite/database.h"
#include "servers/storage/files/inode.h"

namespace perdure::servers::storage {

/// Counts the changes to each disk below the root, in an extended attribute of its top folder. The
/// table `disk_marks` has the last count that was synced there. Only an old snapshot has less.
/// A count is never less than the time at which it was raised.
///
/// Where the server can set none, as on a top that is another user's, that folder's time of change
/// is the count. Any later change to the top raises that too, so the disk also gets an **inner**
/// mark: an attribute on the highest folder above the change that takes one, or a hidden file if
/// its file system has no attributes. This also serves for such a root.
///
/// Unless the top's attribute is there to settle it, the file or folder that was last changed is a
/// **witness** too. A snapshot has an earlier time of change for it, or for the folders that lack
/// it.
///
/// A mount point is **bound** to the disk that was last changed there. Any other disk is refused at
/// that path, unless it is a copy that has the marks.
///
/// A server of the whole host marks disks whose users know nothing of it, and who may plug in any
/// other. So it sets no inner marks, and binds no mount point.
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
    bool binds = false;
    // For an inner mark or a witness: the path from the top to what holds it, and that one's
    // identity and time of change as it was raised.
    std::string holder;
    std::string identity;
    std::int64_t changed_ns = 0;
  };
  struct Raised {
    Inode holder;
    Mark mark;
  };

  DiskMarks(kit::sqlite::Database& database, Inode root)
      : database_(database), root_(std::move(root)) {}

  /// ENODEV if a wrong disk is mounted. `id` is for the disks that have no mark yet.
  Result<> start(std::uint32_t id, bool is_new_volume);
  /// Whether the disk that is mounted at this path lacks changes that were confirmed there.
  [[nodiscard]] bool is_old(const std::string& path, const Inode& top) const;
  /// Whether the path is bound to a disk, and this folder is neither its top nor a copy of that.
  [[nodiscard]] bool is_stranger(const std::string& path, const Inode& folder) const;
  /// Whether this folder holds an inner mark.
  [[nodiscard]] bool is_on(const Inode& folder) const;
  [[nodiscard]] std::set<std::string> bound_paths() const;
  /// The operator has given up the disk at this path, so another may be mounted there.
  void release(const std::string& path);
  void before_commit();

  /// For a file that has just been changed. Sync each holder, and then call `note_synced`.
  [[nodiscard]] std::vector<Raised> raise(const Inode& file) const;
  /// The same for a file on a root that takes no attribute.
  [[nodiscard]] std::vector<Raised> raise_root(const Inode& file) const;
  /// Call it in a transaction.
  void note_synced(const Mark& mark);

 private:
  /// This is stored.
  enum class Kind : std::uint8_t { top, inner, witness };
  /// With the path and the disk.
  using Key = std::tuple<std::string, std::string, Kind>;

  [[nodiscard]] static Key key_of(const Mark& mark);
  [[nodiscard]] const Mark* find(const std::string& path, const Inode& top, Kind kind) const;

  [[nodiscard]] bool may_bind(const std::string& path, const Inode& top) const;
  /// For the disk that was given this mark, or a snapshot of it.
  [[nodiscard]] bool lacks(const Mark& mark, const Inode& top) const;
  /// For a top that takes no attribute. `blank` has the path, the disk and `binds`.
  [[nodiscard]] std::vector<Raised> raise_others(const Mark& blank, const Inode& top,
                                                 const Inode& file) const;
  [[nodiscard]] std::optional<Raised> raise_inner(Mark mark, const Inode& top,
                                                  const Inode& file) const;
  /// Binds the path to this disk, or to none if that is empty.
  void bind(const std::string& path, const std::string& disk);

  kit::sqlite::Database& database_;
  Inode root_;
  bool serves_whole_host_ = root_.real_path() == "/";
  std::uint32_t id_ = 0;
  std::map<Key, Mark> synced_;
  /// The paths that `release` has yet to save.
  std::set<std::string> released_;
};

}  // namespace perdure::servers::storage
