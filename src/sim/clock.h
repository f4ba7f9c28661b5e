#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "base/lifetime.h"
#include "base/time.h"

namespace perdure::sim {

/// Simulated time, which jumps from one event to the next. Events of one instant keep their order.
class Clock {
 public:
  [[nodiscard]] Instant now() const { return now_; }

  void after(Duration delay, Task event) { events_.emplace(now_ + delay, std::move(event)); }

  /// Runs events until `done` holds or `limit` has passed, and returns whether it holds.
  bool run_until(const std::function<bool()>& done, Duration limit) {
    const Instant end = now_ + limit;
    while (!done()) {
      if (events_.empty() || events_.begin()->first > end) {
        now_ = end;
        return false;
      }
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    return true;
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

 private:
  Instant now_;
  std::multimap<Instant, Task> events_;
};

}  // namespace perdure::sim
