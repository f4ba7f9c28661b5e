#pragma once

#include <map>

#include "kit/service.h"
#include "servers/storage/files/file_jobs.h"
#include "servers/storage/pinned/shared/still_copy.h"

namespace perdure::servers::storage {

/// The snapshots of a shared folder's files. Another program may write to a file at any time, even
/// while the server is down. So each is a whole copy in kept/, made before its call is answered.
///
/// Its object's number follows from its version, so all who map one version share one copy.
class Snapshots {
 public:
  /// One look at a file, which serves the calls that came before it began.
  struct Round {
    bool has_begun = false;
    std::optional<Result<StillCopy>> outcome;
  };

  Snapshots(Objects& objects, FileJobs& jobs, const Waker& wake)
      : objects_(objects), jobs_(jobs), wake_(wake) {}

  /// Does the work that a call waits for. `round` is the call's own, and stays null if the
  /// call is to be refused.
  /// `is_edited` if the open batch changes its file.
  [[nodiscard]] bool must_wait(const kit::Call& call, bool is_edited,
                               std::shared_ptr<Round>& round);
  /// Once it need not wait. The caller is to hold the object.
  Result<ObjectId> take(ObjectId file, const StillCopy& copy);

  [[nodiscard]] bool has_chores() const { return !lingering_.empty() || has_lost_track_; }
  void do_chores();
  /// At a start.
  void end_lingering();
  void after_rollback() { has_lost_track_ = true; }

 private:
  [[nodiscard]] bool has(FileId version) { return objects_.is_kept(object_of(version)); }
  void begin(ObjectId id, const Inode& file, const std::shared_ptr<Round>& round);

  Objects& objects_;
  FileJobs& jobs_;
  const Waker& wake_;
  /// By file, the round that has yet to begin.
  std::map<ObjectId, std::weak_ptr<Round>> next_;
  /// By file, its latest snapshot and when that was last taken. The server holds it for a while, so
  /// that a series of short jobs makes one copy.
  std::map<ObjectId, std::pair<ObjectId, Instant>> lingering_;
  bool has_lost_track_ = false;
};

}  // namespace perdure::servers::storage
