#pragma once

#include <cstdint>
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
  enum class Verdict : std::uint8_t {
    none_held,  ///< Every server has denied it.
    may_hold,
    unknown,  ///< A server has not answered in time.
  };

  /// Calls `done` once, and never from here. `done` may destroy the check.
  HoldingCheck(io::Loop& loop, calls::Client& client, const History& history,
               const std::set<std::string>& servers, std::function<void(Verdict)> done);

 private:
  void on_outcome(const calls::Outcome& outcome);
  void finish();

  ProcessId process_;
  std::function<void(Verdict)> done_;
  std::uint64_t unanswered_ = 0;
  bool may_hold_ = false;
  std::unique_ptr<calls::Session> session_;
  io::Timer patience_;
};

}  // namespace perdure::process
