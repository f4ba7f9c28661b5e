#pragma once

#include "files/file.h"
#include "files/state.pb.h"
#include "files/tree/services.h"

namespace perdure::files {

/// The shared locks that an image has on the host's files. Its node holds each on the real file.
///
/// They end with the node, and are taken again after a resume. A writer may have come between, and
/// a lock may guard any file. So until it is released, what has changed meanwhile cannot be opened.
class HostLocks {
 public:
  /// An open file for flock(2), and a process's use of one file for fcntl(2). None is 0.
  using Owner = std::uint64_t;

  explicit HostLocks(Services& services) : services_(services) {}

  [[nodiscard]] Owner add_owner() { return next_id(); }
  /// Asks the node by a `query_lock` of the file at `path`, and gives its answer. `vouches` says
  /// whether to keep the lock.
  Result<> take(Memo& memo, Owner owner, const LockRange& range, const std::string& path,
                calls::Operation query,
                const std::function<Result<bool>(const calls::Outcome&)>& vouches);
  /// The node lets go of a lock once none of its bytes is left. This calls nothing in Outside.
  void release(Owner owner, const LockRange& range = {});

  /// Blocks while locks are being taken again. ENOLCK if one may have failed to guard this file
  /// at one of the times when it, or the way to it, changed.
  Result<> allow_reading(std::string_view path, const std::vector<Duration>& changes);
  /// If not, that refuses nothing.
  [[nodiscard]] bool has_gaps();
  /// Tells the operator why, once, and gives ENOLCK.
  Result<> refuse(const std::string& why);
  /// Tells the node of releases, and takes the locks again after a resume.
  void tidy();

  [[nodiscard]] const SavedHostLocks& save() const { return state_; }
  void restore(const SavedHostLocks& saved) { state_ = saved; }

 private:
  using Lock = SavedHostLocks::Lock;

  std::uint64_t next_id();
  void keep(Lock& lock);
  void retake(Lock& lock);
  void finish_retaking(Lock& lock);

  Services& services_;
  SavedHostLocks state_;
  std::set<std::string> reported_;
};

}  // namespace perdure::files
