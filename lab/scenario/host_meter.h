#pragma once

#include <sys/types.h>

#include <ctime>
#include <optional>
#include <thread>
#include <unordered_map>

#include "lab/record/run.h"
#include "lab/rig/rig.h"
#include "lab/scenario/script.h"

namespace perdure::lab {

/// Samples where this host's time goes, from /proc alone, on a thread of its own. It touches no
/// machine's disk, so no fault holds it up.
class HostMeter {
 public:
  /// It counts what is sent by the interface that has `address`, or by all if that is empty.
  HostMeter(const Script& script, const std::string& address);

  std::vector<HostSample> stop();

 private:
  struct Task {
    /// It descends from the lab.
    bool is_ours = false;
    std::optional<HostSample::Count> role;
    /// A new process may yet exec, so its role is read this many times more.
    int looks_left = 0;
    clockid_t clock = 0;
    std::int64_t used_us = 0;
    std::size_t last_seen = 0;
  };

  void sample();
  void count_tasks();
  void count_sent();
  Task& task_of(pid_t pid);

  const std::string interface_;
  std::unordered_map<pid_t, Task> tasks_;
  std::map<std::string, LinkCounts> links_;
  HostSample::Counts totals_{};
  std::vector<HostSample> samples_;
  std::jthread thread_;
};

}  // namespace perdure::lab
