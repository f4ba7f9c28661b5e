#pragma once

#include <set>

#include "kit/service.h"
#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// The table `mount_points`: where below the root the server has gone on to another file system. If
/// a start finds only the folder that lay under it, the calls that need it wait for the disk.
class MountPoints {
 public:
  /// It watches the walks of `tree` from now on.
  MountPoints(kit::sqlite::Database& database, Tree& tree, Objects& objects);
  MountPoints(const MountPoints&) = delete;
  MountPoints& operator=(const MountPoints&) = delete;

  /// What the last server left in the table. It may be called before `start`.
  Result<std::set<std::string>> recorded();
  /// `forgets` is for a server that has been moved or rebound. Says whether there were any.
  Result<bool> start(bool forgets, std::int64_t last_served_ns);
  [[nodiscard]] bool has_missing() const { return !missing_.empty(); }
  /// A disk is missing no more once that folder has gone, or has been given a file.
  void look_again();
  [[nodiscard]] bool holds_up(const kit::Call& call);
  /// The root, and the top of each file system below it that the server has gone on to.
  [[nodiscard]] std::vector<Inode> tops() const;
  /// For a clean stop. One that was unmounted under the running server is not waited for.
  void forget_unmounted();

  void before_commit();
  void after_rollback() { saved_.reset(); }
  [[nodiscard]] bool is_on_missing_disk(ObjectId id) const;

 private:
  enum class State : std::uint8_t { mounted, bare, other };

  [[nodiscard]] State state_of(const std::string& path);
  Result<> on_step(const Inode& folder, const Inode& entry);
  [[nodiscard]] bool is_on_missing_disk(const Inode& start, std::string_view path) const;

  kit::sqlite::Database& database_;
  const Tree& tree_;
  Objects& objects_;
  /// Each is a path from the root.
  std::set<std::string> known_;
  std::set<std::string> missing_;
  /// What the table holds, if that is known.
  std::optional<std::set<std::string>> saved_;
  std::int64_t last_served_ns_ = 0;
  bool is_looking_ = false;
};

}  // namespace perdure::servers::storage
