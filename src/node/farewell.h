#pragma once

#include <map>
#include <memory>
#include <vector>

#include "calls/client.h"
#include "io/timer.h"
#include "process/history/history.h"

namespace perdure::node {

/// Tells the servers that a process has ended, so that its leases are released, the messages that
/// it had taken return or are set aside, and its records are freed. It waits for as long as a
/// server is down.
///
/// A process that was killed may have left a write on its way. Its file locks go only once the
/// other servers have answered, or that write's deadline has passed. The same goes for a commit
/// through a proxy, which has no deadline.
class Farewell {
 public:
  /// When all have answered, it notes that in the history and calls `done`, which must not destroy
  /// it.
  Farewell(io::Loop& loop, calls::Client& client, process::History& history, Task done);

  /// Starts it once all that has been appended is committed. Until then, the next process of the
  /// name already waits for it. Later calls do nothing.
  void start_once_confirmed();
  [[nodiscard]] bool is_held() const { return is_held_; }

 private:
  struct Sent {
    std::string server;
    std::uint32_t code = 0;
  };

  void start();
  void send(const std::string& server, std::uint32_t code);
  void on_answered(CallId call, const calls::Outcome& outcome);
  void tell_lock_servers();

  calls::Client& client_;
  process::History& history_;
  Task done_;
  bool is_held_ = true;
  std::unique_ptr<calls::Session> session_;
  std::map<CallId, Sent> unanswered_;
  CallId last_call_;
  /// Those that may hold its locks, and have not been told.
  std::vector<std::string> lock_servers_;
  /// Runs while a write that it made under them may still land.
  io::Timer deadline_;
  Lifetime lifetime_;
};

}  // namespace perdure::node
