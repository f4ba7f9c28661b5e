#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/lock_ranges.h"
#include "kit/service.h"
#include "servers/storage/holders/lock_gaps.h"
#include "servers/storage/holders/lock_loans.h"
#include "servers/storage/log/recovery.h"
#include "servers/storage/operations/lock_waits.h"
#include "servers/storage/shared/host_locks.h"
#include "servers/storage/shared/mount_points.h"

namespace perdure::servers::storage {

/// The advisory locks of flock(2) and fcntl(2). Each hangs on its process's standing lease.
///
/// A lock whose lease has lapsed stays until it stands in somebody's way. Then that lease is
/// revoked, with all its locks, in the transaction that lets the other in.
///
/// Each is held on the host too, from before its commit until its release has been committed.
class Locks {
 public:
  Locks(kit::sqlite::Database& database, Objects& objects, Sights& sights, LockGaps& gaps,
        const MountPoints& disks, const Path& sign_of_loans)
      : database_(database),
        objects_(objects),
        sights_(sights),
        gaps_(gaps),
        disks_(disks),
        lender_(sign_of_loans) {}

  /// Locks the host's files again. A process loses its lease if, while no server held its locks,
  /// another program has taken one, or if the file of one cannot be found.
  /// The first is for before the redo, so that nobody gets in while that runs.
  /// It gives the files that were locked.
  Result<std::set<ObjectId>> start(kit::Context& context);
  /// Revokes their leases, and releases their locks.
  void evict(kit::Context& context, const std::set<ProcessId>& processes);
  /// Those whose locks could not be taken again, since this was last asked.
  std::set<ProcessId> take_losers() { return std::exchange(losers_, {}); }
  Result<> after_redo(kit::Context& context, const Recovery::Rewritten& rewritten);
  /// The same for the files whose disks were not mounted until now.
  Result<> retake_postponed(kit::Context& context);

  // The operations, as include/perdure/ops.h defines them.
  Result<kit::Outcome> lock(const kit::Call& call);
  Result<kit::Outcome> test(const kit::Call& call);
  Result<kit::Outcome> await(const kit::Call& call);
  Result<kit::Outcome> confirm(const kit::Call& call);
  Result<kit::Outcome> check_gap(const kit::Call& call);

  /// Call it before each operation. It gives the answer to one that must not run: see
  /// calls.Operation.Locks.
  Result<std::optional<kit::Outcome>> screen(const kit::Call& call);

  void list(kit::Context& context, const calls::HoldingsQuery& query, calls::Holdings& holdings);
  void end_process(kit::Context& context, ProcessId process);
  void release_all();

  /// Lets go on the host of what is no longer locked. Call it once a batch is applied, or undone.
  void after_batch();
  /// The same for the locks of other servers.
  void give_back_loans(const std::function<bool(ProcessId)>& is_still_changing) {
    borrower_.give_back(is_still_changing);
  }
  [[nodiscard]] bool has_chores() const { return !awaited_.empty() || sights_.has_holders(); }
  void do_chores(kit::Context& context);

 private:
  /// What a call asks for.
  struct Wish {
    std::int64_t owner = 0;
    bool whole_file = false;
    LockRange range;
  };
  struct Conflict {
    ProcessId process;
    LockRange range;
    std::int64_t pid = 0;
  };
  struct Conflicts {
    /// One whose holder's lease is in force.
    std::optional<Conflict> standing;
    std::set<ProcessId> lapsed;
  };

  /// With `only`, it leaves the other files' locks alone.
  Result<> retake(kit::Context& context, const Recovery::Rewritten* rewritten,
                  const std::set<ObjectId>* only = nullptr);
  static Result<Wish> wish_of(const kit::Call& call);
  [[nodiscard]] Conflicts find_conflicts(const kit::Call& call, const Wish& wish);
  [[nodiscard]] std::vector<LockWaits::Party> find_holders(const kit::Context& context,
                                                           const LockWaits::Wait& wait);
  Result<std::optional<LockRange>> find_on_host(const kit::Call& call, const Wish& wish);
  void release_process(kit::Context& context, ProcessId process);
  /// Call it after a release.
  void forget_if_unlocked(ProcessId process);
  [[nodiscard]] LockRanges held(const kit::Call& call, const Wish& wish);
  void store(const kit::Call& call, const Wish& wish, const LockRanges& ranges);

  kit::sqlite::Database& database_;
  Objects& objects_;
  Sights& sights_;
  LockGaps& gaps_;
  const MountPoints& disks_;
  HostLocks host_;
  LockLender lender_;
  LockBorrower borrower_;
  LockWaits waits_;
  /// The files on which the host may hold more than the table says.
  std::set<HostLocks::Key> touched_;
  /// The locked files whose disks are not mounted yet.
  std::set<ObjectId> postponed_;
  std::set<ProcessId> losers_;
  /// The files on which a call waits for a program of the host.
  std::set<std::uint64_t> awaited_;
};

}  // namespace perdure::servers::storage
