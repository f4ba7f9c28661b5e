#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace perdure::process {

/// Limits the CPU time that a node's processes together would spend again after a crash. Each may
/// have too little to redo for its own Schedule to mind, and all of them still fill a restart.
///
/// One that is over its share is saved five times in three intervals, at best just after it has
/// computed. See journal/redo-budget.md.
class RedoBudget {
 public:
  /// Shared among the processes that have run since their checkpoints.
  static constexpr Duration total = 500ms;

  [[nodiscard]] static Duration period_for(Duration interval) {
    return std::max(interval * 3 / 5, 1ns);
  }

  /// One life's.
  class Share {
   public:
    /// Each keeps to a random point of its period, or one stall would put them all in step for
    /// good.
    Share(RedoBudget& budget, Duration interval, std::uint64_t chance)
        : budget_(budget), period_(period_for(interval)), point_(chance % period_.count()) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { set_active(false); }

    /// Makes this its point, and the first time at which it may want a checkpoint.
    void begin_at(Instant first) {
      first_ = first;
      point_ = first.time_since_epoch() % period_;
    }

    void on_checkpoint(Instant now, Duration cpu_time) {
      const Instant latest = now + period_ / 2 + period_;
      due_ = std::max(first_, latest - (latest.time_since_epoch() - point_) % period_);
      cpu_when_saved_ = cpu_time;
      set_active(false);
    }

    /// Call it a few times a second while the program runs. A life's first checkpoint is never
    /// early, since that is what staggers those that resume together.
    [[nodiscard]] bool wants_checkpoint(Instant now, Duration cpu_time) {
      set_active(true);
      const Duration latest = cpu_time - std::exchange(cpu_when_asked_, cpu_time);
      const Duration redo = cpu_time - cpu_when_saved_;
      if (now < due_ || redo * budget_.active_ <= total) return false;
      const bool has_just_computed = 5 * latest >= redo;
      return has_just_computed || now >= due_ + period_ * 2 / 5;
    }

   private:
    void set_active(bool is_active) {
      if (std::exchange(is_active_, is_active) != is_active) budget_.active_ += is_active ? 1 : -1;
    }

    RedoBudget& budget_;
    Duration period_;
    Duration point_;
    bool is_active_ = false;
    Instant first_;
    Instant due_ = Instant::max();
    Duration cpu_when_saved_{};
    Duration cpu_when_asked_{};
  };

 private:
  int active_ = 0;
};

}  // namespace perdure::process
