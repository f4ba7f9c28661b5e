#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "base/time.h"
#include "process/checkpoint/core_ticks.h"

namespace perdure::process {

/// Limits the CPU time that a node's processes together would spend again after a crash. Each may
/// have too little to redo for its own Schedule to mind, and all of them still fill a restart.
///
/// One that is over its share is saved five times in three intervals, at best just after it has
/// computed. That spends only what is spare: processes are let in a few at a time while the cores
/// are mostly idle and the disks keep up. A node starts with none let in, so a restart is followed
/// by no step in the load. See journal/redo-budget.md.
class RedoBudget {
 public:
  /// Shared among the processes that have run since their checkpoints.
  static constexpr Duration total = 500ms;

  /// In place of the host's, which only programs that use its CPU ever cause to be read.
  void set_meter(std::function<CoreTicks()> meter) { meter_ = std::move(meter); }
  /// A checkpoint has been slow to reach its replicas' disks.
  void on_slow_checkpoint() { has_slow_checkpoint_ = true; }

  /// One life's.
  class Share {
   public:
    /// Each keeps to a random point of its period, or one stall would put them all in step for
    /// good.
    Share(RedoBudget& budget, Duration interval, std::uint64_t chance);
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { set_active(false); }

    void on_checkpoint(Instant now, Duration cpu_time);
    /// Call it a few times a second while the program runs. A life's first checkpoint is never
    /// early, since that is what staggers those that resume together.
    [[nodiscard]] bool wants_checkpoint(Instant now, Duration cpu_time);

   private:
    void set_active(bool is_active);

    RedoBudget& budget_;
    Duration period_;
    Duration point_;
    /// It is let in once the budget's level is above this.
    int rank_;
    bool is_active_ = false;
    Instant due_ = Instant::max();
    Duration cpu_when_saved_{};
    Duration cpu_when_asked_{};
  };

 private:
  /// Only a node that is over the budget asks, so no other reads the meter.
  [[nodiscard]] int level_at(Instant now);

  int active_ = 0;
  std::function<CoreTicks()> meter_;
  std::optional<Instant> reviewed_at_;
  CoreTicks ticks_;
  bool has_slow_checkpoint_ = false;
  int level_ = 0;
};

}  // namespace perdure::process
