#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "files/file.h"
#include "files/mounts/pending_changes.h"
#include "files/tree/services.h"

namespace perdure::files {

/// Who holds a lock: an open file for flock(2), and a process's use of one file for fcntl(2).
using LockOwner = Id<struct LockOwnerTag>;

/// The file locks that an image holds on one storage server. The server decides every conflict,
/// even between the image's own processes.
///
/// A lock often guards other files than its own: SQLite's guards a journal, and a lock file guards
/// anything. So while the image holds any, all its calls to that server carry the fencing token.
/// Once the locks are lost the server refuses those calls, and each other way out of the image
/// checks the token first. Whichever finds the loss sets `is_lost`, and the kernel ends the image.
/// Under quirk::survived_lock_losses it ran on with EIO, and LockedWork refused what was left over.
///
/// Those servers also record what the image sees there. After a gap, in which this one was down and
/// the host could take its locks, they are asked whether any of that was changed meanwhile.
class ServerLocks {
 public:
  /// What the servers of the image's other locks have just said, for one attempt at a change.
  struct Confirmation {
    std::vector<std::string> proofs;
    /// Of the earlier attempts.
    std::uint32_t refusals = 0;
  };

  /// `device` is that of the server's mounts.
  ServerLocks(Services& services, const PendingChanges& changes,
              std::map<std::string, ServerLocks>& all, std::uint64_t device)
      : services_(services), changes_(changes), all_(all), device_(device) {}

  /// For each mount of this server: what gives a handle to its folder.
  void add_mount(std::function<Result<HandleId>()> root) { roots_.push_back(std::move(root)); }

  /// `handle` must stay open for as long as `uses` says.
  [[nodiscard]] LockOwner add_owner(HandleId handle, bool whole_file);
  /// Its locks go once no abandoned change is left on the server. This calls nothing in Outside.
  void drop_owner(LockOwner owner);
  [[nodiscard]] const LockRanges& held_by(LockOwner owner) const { return owners_.at(owner).held; }
  [[nodiscard]] bool uses(HandleId handle) const;
  [[nodiscard]] bool holds_any() const { return token() != 0; }
  /// The oldest token under which anything is held, which is a dead one if any is. Otherwise 0.
  [[nodiscard]] std::uint64_t token() const;
  /// This never becomes false again.
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  /// The server no longer knows this token.
  void on_lease_ended(std::uint64_t token);
  /// Whether this handle, or the calling thread, has locked any of the bytes that SQLite's file
  /// format sets aside for that.
  [[nodiscard]] bool holds_sqlites(HandleId handle) const;
  /// The same for this handle alone.
  [[nodiscard]] bool has_sqlites(HandleId handle) const;
  /// The same for the whole image.
  [[nodiscard]] bool holds_any_of_sqlites() const;

  /// Locks or unlocks. EAGAIN on a conflict, unless it waits. `domain` is the file's lock domain.
  Result<> set(Memo& memo, LockOwner id, std::uint64_t domain, const RecordLock& lock, bool waits);
  /// For fcntl(2). The owner is 0 if the process has never locked this file.
  Result<std::optional<RecordLock>> find_conflict(Memo& memo, HandleId handle, LockOwner id,
                                                  LockRange wanted);
  /// Blocks until the locks of the owners dropped so far are free.
  Result<> wait_for_releases(Memo& memo);

  /// Starts a call under the locks, which the server checks in the same transaction. It blocks
  /// while a change there is abandoned.
  Result<CallId> call(HandleId handle, calls::Operation operation);
  /// The same for one that changes something. If `may_be_refused`, it can end with `is_refusal`,
  /// and is then to be made again after `check_gaps` and `confirm_others`.
  Result<CallId> change(HandleId handle, calls::Operation operation, const Confirmation& others);
  [[nodiscard]] bool may_be_refused() const { return has_visited_others() || has_any_elsewhere(); }
  [[nodiscard]] static bool is_refusal(int error) { return error == ERESTART; }
  /// Fails with EIO if the locks are lost, or if another server has seen a change in one of their
  /// gaps. One system call asks afresh for each `round`. It gives the server's proof, or nothing if
  /// no lock is held.
  Result<std::string> check_gaps(Memo& memo, Key round);
  void stamp(calls::Operation& operation) const { operation.set_lease_token(token()); }
  /// For a write that cannot carry the token: it is to run only while the locks are sure to hold.
  void guard(calls::Operation& operation) const;
  /// Before a write under quirk::writes_behind: fails with EIO if the locks are lost. It
  /// asks the server only after a resume or a refusal.
  Result<> confirm(Memo& memo, HandleId handle);
  /// Before a change on another server, which cannot check the token: `check_gaps`, for the locks
  /// that are still open.
  /// Under quirk::survived_lock_losses, a thread that does not work under a lost lock first waits
  /// a while for its release.
  Result<std::string> confirm_for_elsewhere(Memo& memo, Key round = Key("elsewhere"));
  /// The running time at which that wait ends, or 0.
  [[nodiscard]] Duration awaited_until() const;
  [[nodiscard]] bool needs_confirming() const;
  /// Before output: fails with EIO if the locks are lost. It asks the server only if the node's own
  /// renewals leave a doubt.
  Result<> confirm_for_output(Memo& memo);
  /// Before a change on this server: does that for each of the others. After a refusal it asks
  /// afresh for each `change`.
  Result<Confirmation> confirm_others(Memo& memo, std::uint32_t refusals = 0,
                                      Key change = Key("change"));
  /// To be called when a call may have been refused for its token.
  void doubt() { confirmed_in_.reset(); }

  /// The locks of an owner that has been dropped are not yet free.
  [[nodiscard]] bool is_releasing() const;
  /// The same for one of these releases.
  [[nodiscard]] bool is_releasing(Releases releases) const;
  /// Moves the releases on.
  void tidy();

  [[nodiscard]] SavedLocks save() const;
  void restore(const SavedLocks& saved);

 private:
  struct Owner {
    HandleId handle;
    bool whole_file = false;
    /// Of the lease under which `held` was granted.
    std::uint64_t token = 0;
    LockRanges held;

    bool has_left = false;
    /// The newest write of WriteBehind when it left.
    CallId last_write;
    std::optional<CallId> unlocking;

    /// The thread that took the first of `held`.
    int taker = 0;
    /// 0 until another thread has found it lost.
    Duration awaited_until{};
    /// The call that took the first of `held`.
    CallId first_grant;
    /// While it waits to let go: the last write that it waits for.
    CallId last_stray;
    /// Its requests for a lock that may have been granted, though `held` does not show it.
    std::uint32_t unread_requests = 0;
    /// Set as it leaves, unless it surely holds nothing.
    ReleaseId release;
  };

  /// What each system call asks about the owners, who may be thousands.
  struct Survey {
    std::uint64_t oldest_token = 0;
    bool has_leaver = false;
    /// Of those that hold something and have not left.
    std::optional<LockOwner> first_holder;
    std::optional<LockOwner> oldest_holder;
  };

  [[nodiscard]] const Survey& survey() const;
  /// Of those that hold something and have not left, the one with the oldest token, or null.
  [[nodiscard]] const Owner* any_holder() const;
  [[nodiscard]] bool has_any_elsewhere() const;
  /// Under the locks that it holds here.
  [[nodiscard]] bool has_visited_others() const;
  /// Asks this server, for a gap of another.
  Result<bool> has_no_change_in(Memo& memo, const calls::Outcome& refusal);
  /// `confirm_for_elsewhere` under quirk::unchecked_read_sets.
  Result<> confirm_unless_fresh(Memo& memo);
  /// Fails with EIO if this system call began under a lock that has since been released as lost.
  Result<> check_released(Memo& memo);
  [[nodiscard]] Key losses_key() const { return Key("earlier losses", device_); }
  [[nodiscard]] LockedWork& work() const { return *services_.locked_work; }
  /// Whether it may lose locks and run on.
  [[nodiscard]] bool survives_losses() const;
  /// For a check that the server has answered with an error.
  std::unexpected<Error> on_refused(const calls::Outcome& refusal);
  /// Has the server refuse a release if the locks are lost. A program that may survive a loss gets
  /// over it by unlocking, so its releases carry no token.
  void stamp_release(const Owner& owner, calls::Operation& operation) const;
  /// For the answer to a release of all or a part of what the owner holds.
  void on_released(LockOwner id, const Owner& owner, const calls::Outcome& outcome, bool is_last);
  /// Blocks, or fails with EIO.
  std::unexpected<Error> await_letting_go();
  [[nodiscard]] const std::string& server() const;
  Result<> try_to_set(Memo& memo, LockOwner id, std::uint64_t domain, const RecordLock& lock,
                      bool waits);
  /// While `lock` is awaited here: the other servers on which the image has record locks.
  [[nodiscard]] std::vector<ServerLocks*> others_in_reach(LockOwner id, const RecordLock& lock);
  /// For a wait on another server. True if the marks of those who wait for `pid` here have changed.
  /// EDEADLK if that wait is among them.
  Result<bool> follow_waiters(Memo& memo, int pid);
  [[nodiscard]] const Owner* any_holder_of_records() const;
  [[nodiscard]] Key marks_key() const { return Key("marks of waiters", device_); }
  /// A change on another server, which began under its locks and which nobody waits for, may yet
  /// land. The next holder would miss it.
  [[nodiscard]] bool has_strays(Owner& owner) const;
  /// True once it holds nothing on the server.
  bool release(LockOwner id, Owner& owner);

  Services& services_;
  const PendingChanges& changes_;
  /// Those of each of the image's servers, this one included.
  std::map<std::string, ServerLocks>& all_;
  std::uint64_t device_;
  std::map<LockOwner, Owner> owners_;
  /// Emptied when an owner leaves or goes, or changes what it holds.
  mutable std::optional<Survey> survey_;
  LockOwner last_owner_;
  /// The count of resumes at which the server last vouched for the token.
  std::optional<std::uint64_t> confirmed_in_;
  std::vector<std::function<Result<HandleId>()>> roots_;
  /// As in calls.Operation.Locks. A span begins with the first call here under another's lock.
  std::uint64_t span_ = 0;
  std::int64_t checked_gap_ns_ = 0;
  /// This server has been used under the locks that the image now has on others, or last had.
  bool is_visited_ = false;
  bool is_lost_ = false;
};

}  // namespace perdure::files
