#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/id.h"
#include "base/lifetime.h"
#include "base/time.h"
#include "metrics/page.h"

namespace perdure::servers::proxy {

/// Tells whether a proxy is without its database. It goes by the sessions that wait, and by a ping
/// that is sent only when somebody asks. Any thread may call it.
class OutageWatch {
 public:
  /// `ping` may block, and returns whether PostgreSQL takes connections.
  explicit OutageWatch(std::function<bool()> ping) : ping_(std::move(ping)) {}

  /// A session of that process has waited since `since`, and does while the result lasts.
  [[nodiscard]] Hold note_wait(ProcessId process, std::string why, Instant since);
  void note_connected();
  /// One for each session that waits.
  [[nodiscard]] std::vector<ProcessId> waiting();

  /// If `is_idle`, nobody is held up by a short wait for the ping's answer.
  void report(metrics::Page& page, bool is_idle);

 private:
  struct Wait {
    ProcessId process;
    std::string why;
    Instant since;
  };

  void start_ping();

  std::function<bool()> ping_;
  std::mutex mutex_;
  std::condition_variable answered_;
  std::list<Wait> waits_;
  bool is_pinging_ = false;
  /// When the last ping was answered, or a session connected, and what that showed.
  Instant known_at_;
  bool is_up_ = true;
  /// Last, so that it is joined first.
  std::jthread pinger_;
};

}  // namespace perdure::servers::proxy
