#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "process/history/history.h"
#include "process/life/facilities.h"

namespace perdure::process {

/// Renews the leases behind a live process's file locks. The program is not woken and nothing is
/// logged: a loss shows in its own calls.
class LockKeeper {
 public:
  LockKeeper(Facilities& facilities, const History& history)
      : facilities_(facilities), history_(history) {}

  /// Called a few times a second, with the servers on which it holds locks now.
  void tick(std::vector<std::string> servers);
  /// A renewal has shown that the lease has this token, and a quarter of its term left at least.
  [[nodiscard]] bool is_fresh(const std::string& server, std::uint64_t token) const;

 private:
  struct Renewal {
    std::string server;
    Instant sent_at;
  };
  struct Lease {
    std::uint64_t token = 0;
    Instant fresh_until;
  };

  void renew(const std::vector<std::string>& servers);
  void on_renewed(CallId id, const calls::Outcome& outcome);

  Facilities& facilities_;
  const History& history_;
  /// Null until it first holds a lock.
  std::unique_ptr<calls::Session> session_;
  /// Those in flight.
  std::map<CallId, Renewal> renewing_;
  /// By server, as of the latest renewal.
  std::map<std::string, Lease> leases_;
  CallId last_call_;
  Instant due_{};
  bool awaits_quorum_ = false;
  Lifetime lifetime_;
};

}  // namespace perdure::process
