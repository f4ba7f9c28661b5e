#pragma once

#include "servers/storage/files/object_table.h"
#include "servers/storage/files/tree.h"

namespace perdure::servers::storage {

/// Gives each folder that a process mounts a random tag, in an extended attribute. Other programs
/// may change a folder's time and names, so nothing else tells its copy from its successor's.
///
/// Not every copier keeps attributes. So the root gets a new seal after each tag, and tags count
/// only in a copy that has the latest seal.
class FolderTags {
 public:
  FolderTags(kit::sqlite::Database& database, const Tree& tree)
      : database_(database), tree_(tree) {}

  Result<> start(bool has_root_moved);
  /// Gives the generation for an attach. A mount accepts another object only with another
  /// generation, so that stays the same for as long as the tags count.
  std::uint64_t attach(ObjectId id, const Inode& folder);
  /// Whether this is a copy of that object's folder, if that is known.
  [[nodiscard]] std::optional<bool> is_copy(ObjectId id, const Inode& folder) const;

 private:
  kit::sqlite::Database& database_;
  const Tree& tree_;
};

}  // namespace perdure::servers::storage
