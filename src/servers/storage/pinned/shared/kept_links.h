#pragma once

#include "servers/storage/files/object_table.h"
#include "servers/storage/files/tree.h"

namespace perdure::servers::storage {

/// Names for open files that have lost theirs on another file system than kept/, in a hidden folder
/// at the top of their mount, or of the root. Other servers may share that folder, so each link has
/// a random name. kept/ID.link holds the top's path and that name, from before the link is made
/// until after it has gone.
class KeptLinks {
 public:
  KeptLinks(const Tree& tree, Path kept_folder)
      : tree_(tree), kept_folder_(std::move(kept_folder)) {}

  /// A copy in kept/ is another file to the host's programs. So it is better only where it outlasts
  /// a reboot which the file would not, and nobody has that open.
  [[nodiscard]] bool is_better_for(const Inode& file) const;
  /// For the file that is at `path`. It syncs, and gives the link's path.
  Result<std::string> add(ObjectId id, const Inode& file, const std::string& path) const;
  [[nodiscard]] Result<Inode> open(ObjectId id) const;
  /// If it has one.
  void remove(ObjectId id) const;
  void remove_folder_if_empty() const;

 private:
  [[nodiscard]] Path note_of(ObjectId id) const;
  [[nodiscard]] Result<Inode> top_at(const Path& path) const;

  const Tree& tree_;
  Path kept_folder_;
};

}  // namespace perdure::servers::storage
