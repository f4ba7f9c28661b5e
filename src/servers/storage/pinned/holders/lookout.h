#pragma once

#include <optional>
#include <vector>

#include "servers/storage/files/objects.h"
#include "servers/storage/pinned/holders/file_view.h"
#include "servers/storage/pinned/shared/mount_points.h"

namespace perdure::servers::storage {

/// What is at an observation's path.
struct Found {
  /// Some values of `entry`, which are stored.
  static constexpr std::int64_t nothing = 0;
  static constexpr std::int64_t file = 1;

  /// As in Seen.
  std::int64_t entry = nothing;
  std::optional<Inode> inode;

  [[nodiscard]] static Found of(const std::optional<Inode>& inode);
};

[[nodiscard]] std::string path_of_object(ObjectId id);
[[nodiscard]] inline bool names_object(std::string_view path) { return path.starts_with('/'); }

/// Looks at the files for those who record and check observations, and knows what is about to
/// change.
class Lookout {
 public:
  Lookout(const Tree& tree, Objects& objects, IntentLog& log, const MountPoints& disks,
          std::function<bool(ObjectId)> has_intents)
      : tree_(tree),
        objects_(objects),
        log_(log),
        disks_(disks),
        has_intents_(std::move(has_intents)) {}

  /// It fails if that cannot be told now: with ENOMEDIUM if its disk is not mounted.
  [[nodiscard]] Result<Found> find(const std::string& path) const;
  [[nodiscard]] FileView view(const Inode& file) const;
  /// Whether what is found has taken the place of something that the process has open. Its handle
  /// would go on with the old one, however alike the two are.
  [[nodiscard]] bool replaces_open(const Found& found, const std::string& identity,
                                   ProcessId process) const;
  /// For Seen.listing.
  [[nodiscard]] std::uint64_t listing_of(const Inode& folder, const std::string& path) const;
  /// What one path adds to its folder's listing now.
  [[nodiscard]] std::uint64_t share_of(const std::string& path) const;

  /// The changes of names that are in the log.
  std::vector<Edit> name_changes;
  /// Whether one of those is at that path, or above it.
  [[nodiscard]] bool is_moving(const std::string& path) const;

 private:
  const Tree& tree_;
  Objects& objects_;
  IntentLog& log_;
  const MountPoints& disks_;
  std::function<bool(ObjectId)> has_intents_;
};

/// Those at which a change of names adds, replaces or removes an entry.
[[nodiscard]] std::vector<std::string> changed_paths(const Intent& change);
/// Where a rename takes what was at `path`. Empty if it does not move that.
[[nodiscard]] std::optional<std::string> renamed(const std::string& path, const std::string& from,
                                                 const std::string& to);

}  // namespace perdure::servers::storage
