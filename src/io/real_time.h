#pragma once

#include <functional>
#include <optional>

#include "base/time.h"

namespace perdure::io {

/// Decides when a loop's thread is in Linux's real-time class.
///
/// No nice value keeps a core for a loop: each thread that it wakes runs first, for up to a tick.
/// So on a full machine it gets about a third of a core, and every call queues behind it. In the
/// real-time class it waits for nothing, but nothing else can run on its core, not even the
/// kernel's threads that carry its packets and writes. So it is there only in a *spell*, which
/// begins when it has waited for cores and ends when it is quiet, and even then for only part of
/// each few milliseconds.
class RealTime {
 public:
  struct Thread {
    std::function<Duration()> cpu_time;
    /// Called as a spell begins and ends, and every few seconds of it. False ends or bars it.
    std::function<bool(bool is_wanted)> hold_spell;
    /// Puts the thread in that class or out of it, and returns whether it is in.
    std::function<bool(bool is_wanted)> raise;
  };

  /// Of all time, it works in that class for this share at most.
  static constexpr int percent_max = 60;

  RealTime(Thread thread, Instant now);

  /// The thread has been at work since the last of these calls, or has wanted to be.
  void on_busy_until(Instant now);
  void on_asleep_until(Instant now);
  /// The loop has stopped, and will not keep it informed for a while.
  void end_spell();
  /// Something else has changed the thread's class.
  void forget() { is_raised_.reset(); }

  /// A loop that waits for no core wakes for each event, which a full machine can ill afford. So in
  /// a spell it may leave this long between the starts of two turns.
  void allow_naps(Duration length) { nap_ = length; }
  [[nodiscard]] Duration nap() const { return is_raised_ == true ? nap_ : Duration{}; }

 private:
  void pass(Instant now, Duration spent);
  void review(Instant now);

  Thread thread_;
  Instant seen_at_;
  /// For how much longer it may work in that class.
  Duration credit_{};
  /// It has run out, and has not yet been made up.
  bool is_resting_ = false;
  bool is_in_spell_ = false;
  std::optional<bool> is_raised_ = false;
  /// These three are of the time since the last review.
  Instant reviewed_at_;
  Duration busy_{};
  Duration cpu_before_;
  Instant refused_until_;
  Duration nap_{};
};

/// The calling thread's, which its loop keeps informed, or null.
inline thread_local RealTime* real_time = nullptr;

}  // namespace perdure::io
