#pragma once

#include <set>

#include "kit/service.h"
#include "servers/storage/files/objects.h"
#include "servers/storage/pinned/shared/disk_marks.h"

namespace perdure::servers::storage {

/// The table `mount_points`: where below the root the server has gone on to another file system. If
/// a start finds only the folder that lay under it or a dead disk, or an old snapshot comes, the
/// calls that need it wait for the disk.
class MountPoints {
 public:
  /// It watches the walks of `tree` from now on.
  MountPoints(kit::sqlite::Database& database, Tree& tree, Objects& objects);
  MountPoints(const MountPoints&) = delete;
  MountPoints& operator=(const MountPoints&) = delete;

  /// What the last server left in the table. It may be called before `start`.
  Result<std::set<std::string>> recorded();
  /// By these it tells an old snapshot, or another disk.
  void check_against(DiskMarks& marks) { marks_ = &marks; }
  /// `forgets` is for a server that has been rebound. Says whether there were any. The time is 0 in
  /// a copy of the root, where a folder's old files may be the copies of its disk's.
  Result<bool> start(bool forgets, std::int64_t last_served_ns);
  [[nodiscard]] bool has_missing() const { return !missing_.empty(); }
  /// A disk is missing no more once that folder has gone, or has been given a file.
  void look_again();
  /// The same frees the place of a disk that is not waited for, after `forget_unmounted`.
  void look_at_forgotten();
  [[nodiscard]] bool holds_up(const kit::Call& call);
  /// The root, and the top of each file system below it that the server has gone on to.
  [[nodiscard]] std::vector<Inode> tops() const;
  /// One whose file system has stopped, and that is not yet waited for.
  [[nodiscard]] std::optional<std::string> find_dead() const;
  /// For a clean stop. One that was unmounted under the running server is not waited for.
  void forget_unmounted();

  void before_commit();
  void after_rollback() { saved_.reset(); }
  [[nodiscard]] bool is_on_missing_disk(ObjectId id) const;

 private:
  enum class State : std::uint8_t { mounted, bare, old_snapshot, dead, unreadable, other };

  [[nodiscard]] State state_of(const std::string& path);
  [[nodiscard]] bool is_old(const std::string& path, const Inode& top) const {
    return marks_ != nullptr && marks_->is_old(path, top);
  }
  Result<> on_step(const Inode& folder, const Inode& entry);
  [[nodiscard]] bool is_on_missing_disk(const Inode& start, std::string_view path) const;

  kit::sqlite::Database& database_;
  const Tree& tree_;
  Objects& objects_;
  DiskMarks* marks_ = nullptr;
  /// Each is a path from the root.
  std::set<std::string> known_;
  std::set<std::string> missing_;
  /// Those of them that are still mounted, but have stopped.
  std::set<std::string> dead_;
  /// In a copy of the root, the time of change of each mount point that is no copy of its disk.
  std::map<std::string, std::int64_t> strays_;
  /// What the table holds, if that is known.
  std::optional<std::set<std::string>> saved_;
  std::int64_t last_served_ns_ = 0;
  bool is_looking_ = false;
};

}  // namespace perdure::servers::storage
