#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/lock_ranges.h"
#include "kit/service.h"
#include "servers/storage/operations/lock_places.h"
#include "servers/storage/operations/lock_turns.h"
#include "servers/storage/operations/lock_waits.h"
#include "servers/storage/operations/request.h"
#include "servers/storage/pinned/holders/lock_loans.h"
#include "servers/storage/pinned/holders/visitors.h"

namespace perdure::servers::storage {

/// The advisory locks of flock(2) and fcntl(2). Each hangs on its process's standing lease.
///
/// A lock whose lease has lapsed stays until it stands in somebody's way. Then that lease is
/// revoked, with all its locks, in the transaction that lets the other in.
class Locks {
 public:
  Locks(kit::sqlite::Database& database, const Path& sign_of_loans)
      : database_(database), lender_(sign_of_loans) {}
  virtual ~Locks() = default;

  Result<> declare_table();

  /// The operations on locks, as include/perdure/ops.h defines them. It refuses any other.
  Result<kit::Outcome> perform(const kit::Call& call);
  /// Call it before each operation. It gives the answer to one that must not run: see
  /// calls.Operation.Locks.
  Result<std::optional<kit::Outcome>> screen(const kit::Call& call);

  void list(kit::Context& context, const calls::HoldingsQuery& query, calls::Holdings& holdings);
  /// Revokes their leases, and releases their locks.
  void evict(kit::Context& context, const std::set<ProcessId>& processes);
  void release_process(kit::Context& context, ProcessId process);
  void release_all();
  [[nodiscard]] virtual bool has_chores() const { return turns_.has_chores() || !watched_.empty(); }
  virtual void do_chores(kit::Context& context);
  /// Lets go of the locks of other servers. Call it once a batch is applied, or undone.
  void give_back_loans(const std::function<bool(ProcessId)>& is_still_changing) {
    borrower_.give_back(is_still_changing);
  }

 protected:
  /// A file, and whether its locks are those of flock(2).
  using Key = std::pair<ObjectId, bool>;

  // For a volume whose files the host's programs may lock too.

  /// EAGAIN if one of those is in the way.
  virtual Result<> take_on_host(Key /*key*/, const LockRange& /*range*/, Duration /*term*/) {
    return {};
  }
  virtual Result<std::optional<LockRange>> find_on_host(Key /*key*/, const LockRange& /*range*/) {
    return std::nullopt;
  }
  /// The descriptors on which it has its locks there.
  virtual LockLender::Files files_on_host(ProcessId /*process*/) { return {}; }
  /// A call waits for one of those.
  virtual void on_awaited(ObjectId /*id*/) {}
  /// The table may now hold less of that file than it did.
  virtual void on_weakened(Key /*key*/) {}
  /// Its locks are about to leave the table, while other servers still make its changes.
  virtual void keep_on_host(ProcessId /*process*/, Borrowers&& /*borrowers*/) {}
  virtual void on_locked(ProcessId /*process*/, ObjectId /*id*/) {}
  /// It has no lock left on that file.
  virtual void on_unlocked(ProcessId /*process*/, ObjectId /*id*/) {}

  // For the gaps in which no server held a lock on its host's file.

  /// It has no lock left on this server.
  virtual void forget(ProcessId process) = 0;
  /// Takes in what a call says of its locks on other servers. A failure refuses the call.
  virtual Result<> note_call(const kit::Call& call) = 0;
  /// The oldest of its gaps here that is later than the one which ended then.
  virtual std::optional<Period> gap_after(ProcessId process, std::int64_t ended_ns) = 0;
  /// ENOLCK if what it has seen here may have been changed in another server's gap.
  virtual Result<> check_visitor(ProcessId process, Period gap) = 0;

  kit::sqlite::Database& database_;
  LockLender lender_;

 private:
  /// What a call asks for.
  struct Wish {
    std::int64_t owner = 0;
    bool whole_file = false;
    LockRange range;

    [[nodiscard]] Key key(const kit::Call& call) const {
      return {ObjectId{call.object.id}, whole_file};
    }
    [[nodiscard]] LockTurns::Turn turn(const kit::Call& call) const {
      return {call.holder.process, owner, whole_file, range};
    }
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

  Result<kit::Outcome> lock(const kit::Call& call);
  Result<kit::Outcome> grant(const kit::Call& call, const Wish& wish);
  Result<kit::Outcome> test(const kit::Call& call);
  Result<kit::Outcome> await(const kit::Call& call);
  Result<kit::Outcome> await_waiters(const kit::Call& call);
  static Result<Wish> wish_of(const kit::Call& call);
  [[nodiscard]] Conflicts find_conflicts(const kit::Call& call, const LockTurns::Turn& wanted);
  /// Of durable processes: no lock or turn of another owner is in its way.
  [[nodiscard]] bool is_free_for(const kit::Call& call, const LockTurns::Turn& wanted);
  /// Gives a turn to an older waiter, if this one would take the lock from it.
  bool defers(const kit::Call& call, const LockTurns::Turn& wanted);
  [[nodiscard]] std::vector<LockWaits::Party> find_holders(const kit::Context& context,
                                                           const LockWaits::Wait& wait);
  /// Call it after a release.
  void forget_if_unlocked(ProcessId process);
  [[nodiscard]] LockRanges held(const kit::Call& call, const Wish& wish);
  void store(const kit::Call& call, const Wish& wish, const LockRanges& ranges);

  LockBorrower borrower_;
  LockWaits waits_;
  /// The objects on which a call of PERDURE_OP_AWAIT_WAITERS waits. Each chore tries it again.
  std::set<std::uint64_t> watched_;
  LockTurns turns_;
  LockPlaces places_;
};

}  // namespace perdure::servers::storage
