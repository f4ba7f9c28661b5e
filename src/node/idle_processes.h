#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "node/process.h"

namespace perdure::node {

/// All that a shard's periodic work needs to know of its idle processes, so that it visits none.
/// Nothing that is noted here changes before the process is woken, which removes it.
class IdleProcesses {
 public:
  struct Totals {
    /// By remote::ProcessInfo::State.
    std::array<std::uint32_t, remote::ProcessInfo::State_ARRAYSIZE> in_state{};
    /// Not counting the parked.
    std::uint32_t stuck = 0;
    /// Those of them that have used up their restarts.
    std::uint32_t crash_looping = 0;
    std::uint64_t resident_bytes = 0;
    std::uint64_t logged_bytes = 0;
  };

  /// False if what an operator is shown of it could change without waking it.
  [[nodiscard]] bool try_add(const Process& process);
  void remove(ProcessId id);

  [[nodiscard]] const Totals& totals() const { return totals_; }
  /// By the oldest record that each needs.
  [[nodiscard]] const std::set<std::pair<process::LogIndex, ProcessId>>& by_age() const {
    return by_age_;
  }
  /// Those with a timer set, each with its running time less the host's monotonic clock.
  [[nodiscard]] const std::map<ProcessId, Duration>& sleepers() const { return sleepers_; }
  /// Those of them that have come since the last call.
  [[nodiscard]] std::set<ProcessId> take_new_sleepers() { return std::exchange(new_sleepers_, {}); }
  [[nodiscard]] bool is_new_sleeper(ProcessId id) const { return new_sleepers_.contains(id); }
  /// Those that wait at a server which has since run into trouble.
  [[nodiscard]] std::set<ProcessId> troubled(const calls::Client& client) const;

 private:
  struct Note {
    remote::ProcessInfo::State state{};
    bool is_stuck = false;
    bool is_crash_looping = false;
    std::uint64_t resident_bytes = 0;
    std::uint64_t logged_bytes = 0;
    process::LogIndex oldest;
    std::set<std::string> servers;
  };

  /// `sign` is 1 or -1.
  void count(const Note& note, int sign);

  std::map<ProcessId, Note> notes_;
  Totals totals_;
  std::set<std::pair<process::LogIndex, ProcessId>> by_age_;
  std::map<ProcessId, Duration> sleepers_;
  std::set<ProcessId> new_sleepers_;
  /// By the server that they wait at.
  std::map<std::string, std::set<ProcessId>> waiters_;
};

}  // namespace perdure::node
