#pragma once

#include <optional>

#include "files/private/inodes.h"
#include "files/saving.h"

namespace perdure::files {

/// The fcntl(2) locks of one owner on one private file. They end with this object, which a
/// descriptor table or an open file holds. It is a File only so that those can save it as one.
class RecordLocks final : public File {
 public:
  /// `owner` is a process's ID, or a negative number that no other holder on the inode has.
  RecordLocks(Inodes& inodes, Inode& inode, int owner);
  RecordLocks(const RecordLocks&) = delete;
  RecordLocks& operator=(const RecordLocks&) = delete;
  ~RecordLocks() override;

  static void add_kind(Restorer& restorer, Inodes& inodes);

  /// A lock that stands in the way of `wanted`, other than those of `own`, which may be null.
  [[nodiscard]] static std::optional<RecordLock> find_conflict(const Inode& inode, const File* own,
                                                               const LockRange& wanted);
  /// Replaces whatever is held in that range. The caller has found no conflict.
  Result<> set(const LockRange& lock);

  [[nodiscard]] LockRanges held_locks() const override { return locks_; }
  [[nodiscard]] std::string_view kind() const override;
  [[nodiscard]] std::string save(Saver& saver) const override;

 private:
  Inodes& inodes_;
  Inode& inode_;
  int owner_;
  LockRanges locks_;
};

}  // namespace perdure::files
