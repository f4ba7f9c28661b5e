#pragma once

#include "servers/storage/files/object_table.h"
#include "servers/storage/files/tree.h"

namespace perdure::servers::storage {

/// Names for open files that have lost theirs, in a hidden folder at the top of a root that is on
/// another file system than kept/. Other servers may share that folder, so each link has a random
/// name, which kept/ID.link holds from before it is made until after it has gone.
class KeptLinks {
 public:
  KeptLinks(const Tree& tree, Path kept_folder)
      : tree_(tree), kept_folder_(std::move(kept_folder)) {}

  /// Whether the file has more room here than its copy would have in kept/, and lasts as long.
  [[nodiscard]] bool is_better_for(const Inode& file) const;
  /// It syncs.
  Result<> add(ObjectId id, const Inode& file) const;
  [[nodiscard]] Result<Inode> open(ObjectId id) const;
  /// If it has one.
  void remove(ObjectId id) const;
  void remove_folder_if_empty() const;

 private:
  [[nodiscard]] Path note_of(ObjectId id) const;
  [[nodiscard]] Result<Inode> folder() const { return tree_.root().child(kept_links_folder); }

  const Tree& tree_;
  Path kept_folder_;
};

}  // namespace perdure::servers::storage
