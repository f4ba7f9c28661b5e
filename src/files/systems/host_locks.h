#pragma once

#include "files/file.h"
#include "files/state.pb.h"
#include "files/systems/host_read_set.h"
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
  using Copy = SavedHostLocks::Copy;

  /// It makes an observation's query.
  using MakeQuery = std::function<calls::Operation(const HostReadSet::Observation& observation)>;

  HostLocks(Services& services, MakeQuery make_query)
      : services_(services), make_query_(std::move(make_query)) {}

  /// Whose system call is being served.
  void set_author(Author author) { author_ = author; }
  void on_thread_ended(int thread);

  [[nodiscard]] Owner add_owner() { return next_id(); }
  /// Asks the node by a `query_lock` of the file at `path`, and gives its answer. `vouches` says
  /// whether to keep the lock, and may block. `copy` is asked after it.
  Result<> take(Memo& memo, Owner owner, const LockRange& range, const std::string& path,
                const std::function<Copy()>& copy, calls::Operation query,
                const std::function<Result<bool>(const calls::Outcome&)>& vouches);
  /// The node lets go of a lock once none of its bytes is left. This calls nothing in Outside.
  void release(Owner owner, const LockRange& range = {});
  [[nodiscard]] LockRanges held_by(Owner owner) const;

  /// Blocks while locks are being taken again. ENOLCK if one may have failed to guard this file
  /// at one of the times when it, or the way to it, changed.
  Result<> allow_reading(Memo& memo, std::string_view path, const std::vector<HostChange>& changes);
  /// Whether all that was found under the locks is still so. It is false while one is lost.
  Result<bool> is_view_current(Memo& memo);
  /// These record that, if any lock is held.
  void note_answer(HostReadSet::Observation query, const calls::Outcome& outcome);
  void note_read(const std::string& path, const Status& status);

  // A process's SQLite connections share one lock, which has vouched only for the first one's copy
  // of the database. Another's may be older, or be that of a closed one whose descriptor it got.

  /// The calling thread has opened, examined or read that copy. SQLite examines a connection's own
  /// just before it opens the log.
  void note_use(std::string_view path, const Copy& copy);
  /// The copy for which the caller has SQLite's lock, if that is a later one of that file.
  [[nodiscard]] std::optional<Copy> later_locked_copy(std::string_view path,
                                                      const Copy& copy) const;
  /// ENOLCK if there is one.
  Result<> allow_using(std::string_view path, const Copy& copy);
  /// The last step of a regular file's open. A log fits only what its database holds now, which
  /// `content_of` finds out.
  Result<> allow_open(
      std::string_view path,
      const std::function<Result<std::uint64_t>(const std::string& path)>& content_of);
  /// The path is `ending` after that of a database on which the caller has SQLite's lock.
  [[nodiscard]] bool is_beside_database(std::string_view path, std::string_view ending) const;

  /// If so, each look-up asks for its way, and gives that to `pass`.
  [[nodiscard]] bool holds_any() const { return !state_.locks().empty(); }
  std::vector<HostChange> pass(const calls::Outcome& outcome, int first) {
    return ways_.pass(outcome, first, outcome.numbers_size() > first && has_gaps());
  }
  /// Whether the path lies in or below the folder that holds a locked file.
  [[nodiscard]] bool is_near_a_lock(std::string_view path) const;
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
  using Use = SavedHostLocks::Use;

  std::uint64_t next_id();
  void keep(Lock& lock);
  void retake(Lock& lock);
  void finish_retaking(Lock& lock);

  Services& services_;
  MakeQuery make_query_;
  SavedHostLocks state_;
  HostWays ways_;
  HostReadSet read_set_;
  Author author_;
  std::set<std::string> reported_;
};

}  // namespace perdure::files
