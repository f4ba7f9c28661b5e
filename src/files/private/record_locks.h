#pragma once

#include <optional>

#include "files/private/inodes.h"
#include "files/saving.h"

namespace perdure::files {

/// The fcntl(2) locks of one process on one private file. They end with this object, which the
/// process's descriptor table owns. It is a File only so that the table can save it as one.
class RecordLocks final : public File {
 public:
  RecordLocks(Inodes& inodes, Inode& inode, int pid);
  RecordLocks(const RecordLocks&) = delete;
  RecordLocks& operator=(const RecordLocks&) = delete;
  ~RecordLocks() override;

  static void add_kind(Restorer& restorer, Inodes& inodes);

  /// Another process's lock that stands in the way of `wanted`.
  [[nodiscard]] static std::optional<RecordLock> find_conflict(const Inode& inode,
                                                               const RecordLock& wanted);
  /// Replaces whatever is held in that range. The caller has found no conflict.
  Result<> set(const LockRange& lock);

  [[nodiscard]] LockRanges held_locks() const override { return locks_; }
  [[nodiscard]] std::string_view kind() const override;
  [[nodiscard]] std::string save(Saver& saver) const override;

 private:
  Inodes& inodes_;
  Inode& inode_;
  int pid_;
  LockRanges locks_;
};

}  // namespace perdure::files
