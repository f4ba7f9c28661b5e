#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "process/history/history.h"
#include "process/life/facilities.h"

namespace perdure::process {

/// Renews the leases behind a live process's file locks. The program is not woken and nothing is
/// logged: a renewal changes nothing that the program could see, and a loss shows in its own calls.
class LockKeeper {
 public:
  LockKeeper(Facilities& facilities, const History& history)
      : facilities_(facilities), history_(history) {}

  /// Called a few times a second, with the servers on which it holds locks now.
  void tick(std::vector<std::string> servers);

 private:
  void renew(const std::vector<std::string>& servers);

  Facilities& facilities_;
  const History& history_;
  /// Null until it first holds a lock.
  std::unique_ptr<calls::Session> session_;
  /// The renewals in flight, and their servers.
  std::map<CallId, std::string> renewing_;
  CallId last_call_;
  Instant due_{};
  bool awaits_quorum_ = false;
  Lifetime lifetime_;
};

}  // namespace perdure::process
