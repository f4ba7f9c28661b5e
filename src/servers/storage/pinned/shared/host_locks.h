#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/lock_ranges.h"
#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// Holds on the host's own files whatever callers have locked, so that the host's programs and
/// callers exclude each other. To the host, all callers are one owner.
class HostLocks {
 public:
  /// A file, and whether its locks are those of flock(2).
  using Key = std::pair<ObjectId, bool>;

  /// Holds this as well. EAGAIN if another program is in the way.
  Result<> add(Key key, const Inode& inode, const LockRange& range);
  /// Takes over a descriptor of the last server, with whatever locks it has.
  void inherit(Key key, Fd file) { files_[key] = {std::make_shared<const Fd>(std::move(file))}; }
  /// Lets go if that is not of this file.
  void drop_unless_of(Key key, const Inode& inode);
  /// A lock of another program that is in the way. For flock(2), it finds out by trying `add`.
  Result<std::optional<LockRange>> find_conflict(Key key, const Inode& inode,
                                                 const LockRange& range);
  /// Lets go of all but these, which may overlap.
  void keep_only(Key key, const std::vector<LockRange>& ranges);
  [[nodiscard]] bool has_room_for(Key key) const {
    return files_.size() < files_max_ || files_.contains(key);
  }
  [[nodiscard]] bool is_empty() const { return files_.empty(); }
  [[nodiscard]] std::vector<ObjectId> files() const;
  /// The descriptor that has that file's locks, if it has any.
  [[nodiscard]] std::weak_ptr<const Fd> descriptor(Key key) const;

 private:
  struct Held {
    std::shared_ptr<const Fd> file;
    /// What the locks on `file` were made from. They may overlap.
    std::vector<LockRange> ranges;
  };

  static std::size_t half_of_descriptor_limit();
  Result<Held*> held_on(Key key, const Inode& inode);

  std::map<Key, Held> files_;
  /// Other calls need descriptors too.
  std::size_t files_max_ = half_of_descriptor_limit();
};

}  // namespace perdure::servers::storage
