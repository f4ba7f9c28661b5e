#pragma once

#include "base/time.h"

namespace perdure::process {

/// The clock by which a shard's streams age. It starts from the wall clock, but from then on counts
/// only time that an owner has seen pass, and its log carries it from one owner to the next. So a
/// wall clock that is wrong, at a start or later, makes nothing older.
class RetentionClock {
 public:
  void start(Instant now, Duration reading) {
    offset_ = reading - now.time_since_epoch();
    ticked_ = saved_ = reading;
  }
  [[nodiscard]] Duration at(Instant now) const { return now.time_since_epoch() + offset_; }

  /// True if it is time to save it.
  [[nodiscard]] bool tick(Instant now) {
    ticked_ = at(now);
    return ticked_ - saved_ >= unsaved_max;
  }
  /// Its reading at the last tick, for a record.
  [[nodiscard]] Duration save() { return saved_ = ticked_; }

 private:
  /// The next owner does not count so much of an idle shard's time.
  static constexpr Duration unsaved_max = std::chrono::minutes(5);

  Duration offset_{};
  Duration ticked_{};
  Duration saved_{};
};

}  // namespace perdure::process
