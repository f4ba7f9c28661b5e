#pragma once

#include <optional>

#include "base/time.h"
#include "store/admin.pb.h"

namespace perdure::store {

/// Measures how slow this node's loop and disk are, so that the coordinator can compare nodes.
class DelayMeter {
 public:
  explicit DelayMeter(Instant now) : began_(now), ticked_at_(now) {}

  /// The ticker has run, and is set again.
  void on_tick(Instant now);
  /// May be called again and again during one write of the log.
  void on_writing(Instant now) {
    if (!writing_since_) writing_since_ = now;
  }
  void on_written(Instant now);

  /// The means of the last whole second.
  [[nodiscard]] const Delays& delays() const { return delays_; }

 private:
  struct Sum {
    Duration total{};
    std::int64_t count = 0;

    void add(Duration delay);
    [[nodiscard]] std::uint64_t mean_us() const { return total / count / 1us; }
  };

  Instant began_;
  Instant ticked_at_;
  std::optional<Instant> writing_since_;
  Sum ticks_;
  Sum writes_;
  Delays delays_;
};

}  // namespace perdure::store
