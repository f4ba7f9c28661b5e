#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "base/time.h"
#include "store/admin.pb.h"

namespace perdure::node {

/// In all, by the host's count. Zero if it keeps none, or the program has ended.
[[nodiscard]] Duration time_waited_for_core(int pid);

/// Measures how long a node's processes have waited in the last second: for the loop to run their
/// jobs, for a core, and for their checkpoints.
class WaitMeter {
 public:
  struct Sample {
    Instant at;
    /// Running totals of the jobs that have begun.
    Duration jobs_waited{};
    std::uint64_t jobs = 0;
    /// The next job's wait so far.
    Duration next_job{};
    /// How far the next checkpoint's turn is overdue.
    Duration next_checkpoint{};
  };

  struct Program {
    int pid = 0;
    double cores = 0;
  };

  explicit WaitMeter(std::function<std::vector<Program>()> list_programs,
                     std::function<Duration(int pid)> time_waited = time_waited_for_core)
      : list_programs_(std::move(list_programs)), time_waited_(std::move(time_waited)) {}

  /// Call it a few times a second.
  void look(const Sample& sample);
  void add_to(store::Delays& delays) const;
  [[nodiscard]] Duration core_wait() const { return core_wait_; }

 private:
  void time_programs(Instant now);

  std::function<std::vector<Program>()> list_programs_;
  std::function<Duration(int pid)> time_waited_;
  /// The first is about a second older than the last.
  std::deque<Sample> samples_;
  /// By pid, the waits of the busiest programs until `timed_at_`.
  std::map<int, Duration> waited_;
  Instant timed_at_;
  Duration core_wait_{};
};

}  // namespace perdure::node
