#pragma once

#include <set>

#include "servers/storage/operations/locks.h"
#include "servers/storage/pinned/holders/custody.h"
#include "servers/storage/pinned/holders/lock_gaps.h"
#include "servers/storage/pinned/log/recovery.h"
#include "servers/storage/pinned/shared/host_locks.h"
#include "servers/storage/pinned/shared/mount_points.h"

namespace perdure::servers::storage {

/// Holds each lock on the host too, from before its commit until its release has been committed.
class SharedLocks final : public Locks {
 public:
  SharedLocks(kit::sqlite::Database& database, Objects& objects, ReadSet& read_set, LockGaps& gaps,
              const MountPoints& disks, Custody& custody, const Path& sign_of_loans)
      : Locks(database, sign_of_loans),
        objects_(objects),
        read_set_(read_set),
        gaps_(gaps),
        disks_(disks),
        custody_(custody) {}

  /// Locks the host's files again. A process loses its lease if, while no server held its locks,
  /// another program has taken one, or if the file of one cannot be found.
  /// The first is for before the redo, so that nobody gets in while that runs.
  /// It gives the files that were locked.
  Result<std::set<ObjectId>> start(kit::Context& context);
  /// Those whose locks could not be taken again, since this was last asked.
  std::set<ProcessId> take_losers() { return std::exchange(losers_, {}); }
  Result<> after_redo(kit::Context& context, const Recovery::Rewritten& rewritten);
  /// The same for the files whose disks were not mounted until now.
  Result<> retake_postponed(kit::Context& context);

  /// Lets go on the host of what is no longer locked. Call it once a batch is applied, or undone.
  void after_batch();
  [[nodiscard]] bool has_chores() const override {
    return !awaited_.empty() || read_set_.has_holders() || !lent_.empty() || !touched_.empty() ||
           !removed_.empty() || Locks::has_chores();
  }
  void do_chores(kit::Context& context) override;

 private:
  /// The locks of a holder that has ended or lost them.
  struct Lent {
    Borrowers borrowers;
    std::multimap<Key, LockRange> ranges;
  };

  /// With `only`, it leaves the other files' locks alone.
  Result<> retake(kit::Context& context, const Recovery::Rewritten* rewritten,
                  const std::set<ObjectId>* only = nullptr);
  /// At a start: the custodian has held these locks on the file that the host's programs now find.
  bool has_kept_host_out(Key key);
  /// Revokes the lapsed leases whose locks a program of the host waits for.
  void yield_to_host(kit::Context& context);

  Result<> take_on_host(Key key, const LockRange& range, Duration term) override;
  Result<std::optional<LockRange>> find_on_host(Key key, const LockRange& range) override;
  LockLender::Files files_on_host(ProcessId process) override;
  void on_awaited(ObjectId id) override { awaited_.insert(id.value()); }
  void on_weakened(Key key) override { touched_.insert(key); }
  void keep_on_host(ProcessId process, Borrowers&& borrowers) override;
  void on_locked(ProcessId process, ObjectId id) override;
  void on_unlocked(ProcessId process, ObjectId id) override {
    read_set_.note_unlocked(process, id);
  }
  void forget(ProcessId process) override;
  Result<> note_call(const kit::Call& call) override;
  std::optional<Period> gap_after(ProcessId process, std::int64_t ended_ns) override {
    return gaps_.gap_after(process, ended_ns);
  }
  Result<> check_visitor(ProcessId process, Period gap) override;

  Objects& objects_;
  ReadSet& read_set_;
  LockGaps& gaps_;
  const MountPoints& disks_;
  Custody& custody_;
  HostLocks host_;
  /// How long each file's locks are to outlast this server.
  std::map<Key, Duration> stays_;
  /// The removed files that no caller has locked, but some still have open. A host's program that
  /// has waited for a lock tells by the count of links whether its file has been removed meanwhile.
  /// The server's own link would mislead it, so the host's lock stays until that has gone.
  std::set<Key> removed_;
  /// The host's programs stay out until their borrowers are done.
  std::vector<Lent> lent_;
  /// The files on which the host may hold more than the table says.
  std::set<HostLocks::Key> touched_;
  /// The locked files whose disks are not mounted yet.
  std::set<ObjectId> postponed_;
  std::set<ProcessId> losers_;
  /// The holders that may have changed something under their locks, here or elsewhere. Their work
  /// may be half done, so `perdure down` leaves their locks with the custodian.
  std::set<ProcessId> changers_;
  /// Those of them that this batch has left with no lock, unless it is undone.
  std::set<ProcessId> finished_;
  /// The locks that had a gap. The custodian gets them only once all read sets have been checked,
  /// so a lock that it hands to a start has no unchecked gap behind it.
  std::set<Key> unchecked_;
  /// The files on which a call waits for a program of the host.
  std::set<std::uint64_t> awaited_;
};

}  // namespace perdure::servers::storage
