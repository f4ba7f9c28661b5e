#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/time.h"
#include "kernel/preemption/probes.h"

namespace perdure::kernel {

/// Chooses which of an address space's probes to remove, so that they cost little and each loop
/// still has one. Its choices are logged, so it is not saved.
class ProbeBudget {
 public:
  /// Looks at the passes since the last review. `cpu_time` is the address space's. `is_awaited`
  /// says that the process's outputs would suffer from a pre-emption that cannot be replayed.
  void review(const Probes& probes, Duration cpu_time, bool is_awaited);
  /// Probes have just been planted.
  void on_planted(const Probes& probes, Duration cpu_time);

  /// Some have yet to have a review, and may be dear.
  [[nodiscard]] bool has_new_probes() const { return has_new_probes_; }
  [[nodiscard]] bool has_unwanted() const { return !unwanted_.empty(); }
  /// False for a while after one has proved dearer than it was worth.
  [[nodiscard]] bool allows_planting(Duration cpu_time, bool is_awaited) const {
    return is_awaited || cpu_time >= no_planting_until_;
  }
  /// The sites of the unwanted ones, and of as many idle ones as make room for `new_count` more.
  [[nodiscard]] std::vector<guest::Address> take_removals(const Probes& probes,
                                                          std::size_t new_count);

 private:
  struct Seen {
    std::uint64_t passes = 0;
    /// The CPU time at the latest review that found more of them.
    Duration used_at{};
  };

  void begin_period(const Probes& probes, Duration cpu_time);

  std::map<guest::Address, Seen> seen_;
  std::set<guest::Address> unwanted_;
  /// These are CPU times. There is none before the first review of a life.
  std::optional<Duration> reviewed_at_;
  /// Since when a cheap probe has been passed often enough by itself.
  Duration covered_since_{};
  Duration no_planting_until_{};
  bool has_new_probes_ = false;
};

}  // namespace perdure::kernel
