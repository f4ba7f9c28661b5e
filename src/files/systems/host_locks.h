#pragma once

#include "files/file.h"
#include "files/state.pb.h"
#include "files/systems/host_ways.h"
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
  Result<> allow_reading(std::string_view path, const std::vector<HostChange>& changes);
  /// The last step of a regular file's open. SQLite gives a new connection the descriptor of a
  /// closed one, whose copy of the database fits a new log only if the database is unchanged.
  Result<> allow_open(std::string_view path,
                      const std::function<Result<Status>(const std::string& path)>& stat);
  /// If so, each look-up asks for its way, and gives that to `ways`.
  [[nodiscard]] bool holds_any() const { return !state_.locks().empty(); }
  [[nodiscard]] HostWays& ways() { return ways_; }
  /// If not, `allow_reading` refuses nothing.
  [[nodiscard]] bool has_gaps();
  /// Tells the operator why, once, and gives ENOLCK.
  Result<> refuse(const std::string& why);
  /// Tells the node of releases, and takes the locks again after a resume.
  void tidy();

  [[nodiscard]] SavedHostLocks save() const;
  void restore(const SavedHostLocks& saved);

 private:
  using Lock = SavedHostLocks::Lock;

  std::uint64_t next_id();
  void keep(Lock& lock);
  void retake(Lock& lock);
  void finish_retaking(Lock& lock);

  Services& services_;
  SavedHostLocks state_;
  HostWays ways_;
  std::set<std::string> reported_;
};

}  // namespace perdure::files
