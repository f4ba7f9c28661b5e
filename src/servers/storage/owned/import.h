#pragma once

#include "kit/backend.h"
#include "servers/storage/files/objects.h"
#include "servers/storage/owned/tree_watch.h"
#include "servers/storage/owned/volume.h"

namespace perdure::servers::storage::owned {

/// Copies a shared folder's files into an owned volume whose database began as a copy of that
/// folder's. Each keeps the inode number that callers saw, and an open one keeps its object's ID.
class Import {
 public:
  /// A transaction is open before, and after. `see` is shown each file.
  Import(kit::Backend& backend, Volume& volume, const Tree& tree, Objects& objects,
         TreeWatch& watch, std::function<void(const Inode&)> see)
      : backend_(backend),
        volume_(volume),
        tree_(tree),
        objects_(objects),
        watch_(watch),
        see_(std::move(see)) {}

  /// EBUSY if another program changes the files meanwhile.
  Result<> run();

 private:
  /// A device and an inode number of the host.
  using HostKey = std::pair<std::uint64_t, std::uint64_t>;

  Result<> add_entries(const Inode& folder, ObjectId id);
  Result<ObjectId> add_entry(ObjectId folder, const std::string& name, const Inode& entry);
  /// With no links, unless it has been added before.
  Result<ObjectId> add_node(const Inode& inode);
  Result<> copy_bytes(const Inode& file, const Node& node);
  void add_links(ObjectId id, int count);
  /// Commits when the transaction has grown large.
  Result<> count_work(std::int64_t bytes);

  kit::Backend& backend_;
  Volume& volume_;
  const Tree& tree_;
  Objects& objects_;
  TreeWatch& watch_;
  std::function<void(const Inode&)> see_;
  std::map<HostKey, ObjectId> open_;
  /// Those that may be met again.
  std::map<HostKey, ObjectId> added_;
  std::uint64_t last_number_ = 0;
  std::int64_t uncommitted_bytes_ = 0;
};

}  // namespace perdure::servers::storage::owned
