#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "calls/client.h"
#include "io/timer.h"
#include "process/history/history.h"

namespace perdure::process {

/// Asks servers whether a process holds any message, where its own count cannot tell.
class HoldingCheck {
 public:
  /// Calls `done` once, and never from here. `may_hold` is true unless every server has denied it.
  /// `done` may destroy the check.
  HoldingCheck(io::Loop& loop, calls::Client& client, const History& history,
               const std::set<std::string>& servers, std::function<void(bool may_hold)> done);

 private:
  void on_outcome(const calls::Outcome& outcome);
  void finish(bool may_hold);

  ProcessId process_;
  std::function<void(bool)> done_;
  std::uint64_t unanswered_ = 0;
  bool may_hold_ = false;
  std::unique_ptr<calls::Session> session_;
  io::Timer patience_;
};

}  // namespace perdure::process
