#pragma once

#include "kit/sqlite/database.h"
#include "servers/storage/files/tree.h"

namespace perdure::servers::storage {

/// The table `inventory`: how many names and bytes each folder held at a clean stop. It tells a
/// copy that was cut short from one of a tree that other programs had changed.
///
/// A copier gives a folder the original's time once it has filled it. So a folder that lacks
/// something passes only with a time which is neither the recorded one nor the copier's own.
class Inventory {
 public:
  explicit Inventory(kit::sqlite::Database& database) : database_(database) {}

  /// Forgets the last one, since the tree is about to change.
  Result<> start();
  /// Of a large tree it takes the folders nearest to the root. It stays on the root's mount.
  void take(const Tree& tree);
  /// ENODEV if this copy of the root is not whole. One that `may_be_unrelated` is judged only in
  /// the folders that have the recorded times.
  Result<> check(const Inode& root, bool may_be_unrelated);

 private:
  kit::sqlite::Database& database_;
};

/// Archives keep whole seconds, or about microseconds.
[[nodiscard]] bool is_same_time(std::int64_t original_ns, std::int64_t copy_ns);

}  // namespace perdure::servers::storage
