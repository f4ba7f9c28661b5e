#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "store/admin.pb.h"

namespace perdure::store {

/// Measures how slow this node's loop and disk are, so that the coordinator can compare nodes.
class DelayMeter {
 public:
  explicit DelayMeter(Instant now) : ticked_at_(now) {}

  /// The ticker has run, and is set again.
  void on_tick(Instant now);
  /// May be called again and again during one write of the log.
  void on_writing(Instant now) {
    if (!writing_since_) writing_since_ = now;
  }
  void on_written(Instant now);

  /// The means of the second before the last tick.
  [[nodiscard]] Delays delays() const;

 private:
  /// The time from one tick to the next.
  struct Slice {
    Instant ended;
    Duration late{};
    Duration writing{};
    std::int64_t writes = 0;
  };

  Instant ticked_at_;
  std::optional<Instant> writing_since_;
  Slice open_;
  std::deque<Slice> slices_;
};

}  // namespace perdure::store
