#pragma once

#include <vector>

#include "io/timer.h"

namespace perdure::net {

/// The timers that are set, in a binary heap with the one that is due first on top.
class TimerHeap {
 public:
  /// Adds a timer that is not set, or moves one that is to its new time.
  void place(io::Timer& timer);
  void remove(io::Timer& timer);

  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  /// Takes out the first timer, if it is due by `now`.
  [[nodiscard]] io::Timer* take_due(Instant now);
  /// How long the loop may sleep and still keep every timer within its slack. Needs a timer.
  [[nodiscard]] Instant wake_time() const;

 private:
  /// It repeats the timer's times, so that comparing reads only the heap.
  struct Entry {
    Instant due;
    Instant latest;
    io::Timer* timer = nullptr;
  };

  /// Puts `entry` where it belongs, starting from the free place `at`.
  void sift(std::size_t at, Entry entry);

  std::vector<Entry> entries_;
};

}  // namespace perdure::net
