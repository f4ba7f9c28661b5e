#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace perdure::node {

/// How long a process must have been idle to sleep. That doubles after each sleep that was too
/// short to repay the pages that it then read again.
class Bedtime {
 public:
  static constexpr Duration patience_min = 10s;
  static constexpr Duration patience_max = 10min;

  /// `absent_bytes` is how much it lacks now.
  [[nodiscard]] Duration patience(std::uint64_t absent_bytes) const {
    if (!woke_at_) return patience_;
    const std::uint64_t read_bytes = given_up_bytes_ - std::min(given_up_bytes_, absent_bytes);
    const bool has_paid = (*woke_at_ - slept_at_) / 1ms * repaid_bytes_per_ms >= read_bytes;
    return has_paid ? patience_min : std::min(2 * patience_, patience_max);
  }

  /// It lacked `absent_before` until now, and lacks `absent_after` from now on.
  void on_asleep(Instant now, std::uint64_t absent_before, std::uint64_t absent_after) {
    patience_ = patience(absent_before);
    slept_at_ = now;
    woke_at_.reset();
    given_up_bytes_ = absent_after;
  }
  void on_awake(Instant now) { woke_at_ = woke_at_.value_or(now); }

 private:
  /// Reading at this rate takes well under 1% of a core.
  static constexpr std::uint64_t repaid_bytes_per_ms = 2 << 10;

  Duration patience_ = patience_min;
  Instant slept_at_;
  std::optional<Instant> woke_at_;
  std::uint64_t given_up_bytes_ = 0;
};

}  // namespace perdure::node
