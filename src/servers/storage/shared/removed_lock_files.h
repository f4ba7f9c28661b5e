#pragma once

#include <map>

#include "base/time.h"
#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// A host's program that has waited for a lock tells by the count of links whether its file has
/// been removed meanwhile. The server's own link, in kept/, must not mislead it.
///
/// So the host's lock stays for a moment after the last unlock, in which the file is usually
/// closed. If it is not, callers go on with a copy, and the link goes. Their locks are still held
/// on the original. A file that is too large to be a mere lock keeps its link.
class RemovedLockFiles {
 public:
  explicit RemovedLockFiles(Objects& objects) : objects_(objects) {}

  /// For a file on which no caller has a lock left.
  [[nodiscard]] bool must_stay_locked(ObjectId id);
  Result<Inode> as_the_host_has(ObjectId id);
  /// Call it in a transaction.
  void do_chores();

 private:
  [[nodiscard]] bool has_only_kept_link(ObjectId id) const;

  Objects& objects_;
  /// When each that stays locked is to be let go.
  std::map<ObjectId, Instant> due_;
  /// Those that have been.
  std::map<ObjectId, Inode> originals_;
};

}  // namespace perdure::servers::storage
