#pragma once

#include <map>

#include "base/time.h"
#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// A host's program that has waited for a lock tells by the count of links whether its file has
/// been removed meanwhile. The server's own link, in kept/, would mislead it.
///
/// So the host's lock stays after the last unlock until the file is closed, or for as long as a
/// resume usually takes. A file that is still open then is taken for more than a lock.
class RemovedLockFiles {
 public:
  explicit RemovedLockFiles(Objects& objects) : objects_(objects) {}

  /// For a file on which no caller has a lock left.
  [[nodiscard]] bool must_stay_locked(ObjectId id);
  void do_chores();

 private:
  [[nodiscard]] bool has_only_kept_link(ObjectId id) const;

  Objects& objects_;
  /// From when on each is unlocked like any other.
  std::map<ObjectId, Instant> due_;
};

}  // namespace perdure::servers::storage
