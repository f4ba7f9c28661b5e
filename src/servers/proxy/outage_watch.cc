#include "servers/proxy/outage_watch.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/threads.h"

namespace perdure::servers::proxy {
namespace {

/// As for a process that is stuck, or a server that is hung.
constexpr Duration down_after = 5s;
/// PostgreSQL may log each ping as a failed login, and a dashboard asks every second.
constexpr Duration ping_gap_while_up = 5s;
constexpr Duration ping_gap_while_down = 1s;
constexpr Duration ping_wait_max = 200ms;
/// An older answer says nothing of the present. Scrapes are often a minute apart.
constexpr Duration answer_life = 90s;

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

Hold OutageWatch::note_wait(ProcessId process, std::string why, Instant since) {
  const std::scoped_lock lock(mutex_);
  return Hold([this, wait = waits_.insert(waits_.end(), {process, std::move(why), since})] {
    const std::scoped_lock again(mutex_);
    waits_.erase(wait);
  });
}

void OutageWatch::note_connected() {
  const std::scoped_lock lock(mutex_);
  known_at_ = now();
  is_up_ = true;
}

std::vector<ProcessId> OutageWatch::waiting() {
  const std::scoped_lock lock(mutex_);
  std::vector<ProcessId> processes;
  for (const Wait& wait : waits_) processes.push_back(wait.process);
  return processes;
}

void OutageWatch::start_ping() {
  is_pinging_ = true;
  pinger_ = std::jthread([this] {
    block_signals();
    const bool is_up = ping_();
    const std::scoped_lock lock(mutex_);
    is_pinging_ = false;
    known_at_ = now();
    is_up_ = is_up;
    answered_.notify_all();
  });
}

void OutageWatch::report(metrics::Page& page, bool is_idle) {
  std::unique_lock lock(mutex_);
  const Duration gap = is_up_ ? ping_gap_while_up : ping_gap_while_down;
  if (!is_pinging_ && waits_.empty() && now() - known_at_ >= gap) {
    start_ping();
    if (is_idle || !is_up_) answered_.wait_for(lock, ping_wait_max, [&] { return !is_pinging_; });
  }
  std::string why;
  if (!is_up_ && now() - known_at_ < answer_life) why = "PostgreSQL does not take connections";
  for (const Wait& wait : waits_) {
    const Duration waited = now() - wait.since;
    if (waited < down_after) continue;
    why = wait.why.substr(0, wait.why.find('\n'));
    metrics::Waiter& waiter = *page.add_details().add_waiters();
    waiter.set_process(wait.process.bytes());
    waiter.set_waited_ms(waited / 1ms);
  }
  page.gauge("perdure_proxy_waiting_sessions", "Those that wait for PostgreSQL to let them in.",
             waits_.size());
  page.gauge("perdure_proxy_database_down",
             "1 if PostgreSQL takes no connections, or has kept a session out for 5 s.",
             why.empty() ? 0 : 1, why);
}

}  // namespace perdure::servers::proxy
