#pragma once

#include "servers/storage/files/objects.h"
#include "servers/storage/pinned/shared/inventory.h"

namespace perdure::servers::storage {

/// The tops of two ext4 file systems that were made in the same second have one identity, so this
/// adds the ID that ext4 derives from its UUID.
[[nodiscard]] std::string mark_of(const Inode& root);

/// The table `root`: which folder was served last. It keeps a start from serving an empty folder in
/// its place, another disk, or what lies under its disk's mount point.
class RootRecord {
 public:
  /// `configured` is the root as site.toml names it, or empty for the server's own files/.
  RootRecord(kit::sqlite::Database& database, Inode home, Inode root, Path configured)
      : database_(database),
        home_(std::move(home)),
        root_(std::move(root)),
        configured_(std::move(configured)) {}

  /// A root that has been given another path passes, as does a whole copy.
  /// `is_new` if this start has had to make it.
  [[nodiscard]] Result<> check(Objects& objects, Inventory& inventory, std::int64_t last_served_ns,
                               bool is_new) const;
  void save() const;

 private:
  [[nodiscard]] Result<> check_copy(Inventory& inventory) const;
  [[nodiscard]] bool is_missing(Objects& objects, std::int64_t last_served_ns, bool is_new) const;

  kit::sqlite::Database& database_;
  /// The server's database, which is a new file in any copy of its folder.
  Inode home_;
  Inode root_;
  Path configured_;
};

}  // namespace perdure::servers::storage
