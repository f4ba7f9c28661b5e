#pragma once

#include <map>
#include <memory>

#include "calls/client.h"
#include "process/history/history.h"

namespace perdure::node {

/// Tells the servers that a process has ended, so that its leases are released, the messages that
/// it had taken return or are set aside, and its records are freed. It waits for as long as a
/// server is down.
class Farewell {
 public:
  /// Starts once the process's end is committed. When all have answered, it notes that in the
  /// history and calls `done`, which must not destroy it.
  Farewell(calls::Client& client, process::History& history, Task done);

 private:
  void start();
  void on_answered(CallId call);

  calls::Client& client_;
  process::History& history_;
  Task done_;
  std::unique_ptr<calls::Session> session_;
  std::map<CallId, std::string> servers_;
  Lifetime lifetime_;
};

}  // namespace perdure::node
