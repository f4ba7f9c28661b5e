#pragma once

// A holder's change on a second server lands some time after the lock's server has confirmed the
// lock. That server may have died meanwhile, and a program of the host may have the lock.
//
// So the second server borrows the descriptors on which the locks are held, and keeps them until it
// has made the change. The kernel then keeps the locks for that long, whoever dies. If it cannot
// borrow them, it sends the change back to be confirmed again.

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/file.h"
#include "kit/service.h"
#include "servers/storage/pinned/holders/lock_proof.pb.h"

namespace perdure::servers::storage {

/// The servers that have one holder's locks on loan. Each keeps its connection for that long.
class Borrowers {
 public:
  void add(std::shared_ptr<const Fd> connection);
  /// An earlier incarnation's borrowers are known only by their shared locks on this file.
  void add_old(std::shared_ptr<const Fd> sign) { old_sign_ = std::move(sign); }
  [[nodiscard]] bool are_any_left();

 private:
  std::shared_ptr<const Fd> old_sign_;
  std::vector<std::shared_ptr<const Fd>> connections_;
};

/// The side of the lock's server. It answers on a thread of its own, so that two servers can borrow
/// from each other at once.
class LockLender {
 public:
  using Files = std::vector<std::weak_ptr<const Fd>>;

  /// `sign` is a file of the server's own. Each loan includes a shared lock on it.
  explicit LockLender(Path sign) : sign_(std::move(sign)) {}
  LockLender(const LockLender&) = delete;
  LockLender& operator=(const LockLender&) = delete;
  ~LockLender();

  /// At a start: blocks until the last incarnation's loans have ended. Their locks would otherwise
  /// pass for another program's.
  Result<> await_old_loans() const;
  /// In place of that, for a start that has inherited the very descriptors which were lent. Those
  /// loans then count as every holder's.
  Result<> adopt_old_loans();
  /// Gives a LockProof, for which another server can borrow these.
  [[nodiscard]] std::string offer(ProcessId holder, Files files);
  Borrowers withdraw(ProcessId holder);

 private:
  struct Offer {
    Files files;
    std::uint64_t revision = 0;
    Borrowers borrowers;
  };

  [[nodiscard]] Path old_sign_path() const { return Path(sign_) += ".old"; }
  Result<> listen();
  void serve();
  void lend(const std::shared_ptr<const Fd>& borrower);

  Path sign_;
  /// Null unless it has adopted any loans.
  std::shared_ptr<const Fd> old_sign_;
  /// One goes before the locks and one after, so that one outlasts them in a borrower that dies.
  std::array<Fd, 2> signs_;
  std::uint64_t name_ = 0;
  Fd listener_;
  std::map<ProcessId, std::uint64_t> tickets_;
  std::uint64_t last_ticket_ = 0;
  /// Guards `offers_`.
  std::mutex mutex_;
  /// By ticket.
  std::map<std::uint64_t, Offer> offers_;
  std::jthread thread_;
};

/// The side of the server that makes the change.
class LockBorrower {
 public:
  /// Whether the locks on other servers that this call rests on still stand. If so, those of this
  /// host stay until `give_back`.
  [[nodiscard]] bool borrow(const kit::Call& call);
  /// Call it once a batch is applied, or undone.
  void give_back(const std::function<bool(ProcessId)>& is_still_changing);
  /// One exchange with a lender of this host. The connection is among the descriptors.
  static Result<std::vector<Fd>> ask(const LockProof& proof, Duration patience);

 private:
  /// Holder, lender, ticket and revision.
  using Key = std::tuple<ProcessId, std::uint64_t, std::uint64_t, std::uint64_t>;
  std::map<Key, std::vector<Fd>> loans_;
  /// The lenders that have not answered in this batch.
  std::set<std::uint64_t> silent_;
};

}  // namespace perdure::servers::storage
