#pragma once

#include <algorithm>
#include <cstdint>

#include "store/timing.h"

namespace perdure::store {

/// Gives a node's new blobs their turns, first come first served, so that the nodes together cannot
/// use up the room before they have heard how much is left. With gigabytes of room, none waits.
class Turns {
 public:
  [[nodiscard]] std::uint64_t take(std::uint64_t bytes, std::uint64_t room_bytes) {
    period_bytes_ = std::max(period_bytes_min, room_bytes / room_divisor);
    taken_ += bytes;
    return taken_ - bytes;
  }
  [[nodiscard]] bool has_come(std::uint64_t turn) const { return turn < served_ + period_bytes_; }
  void tick() { served_ = std::min(taken_, served_ + period_bytes_ / period_ticks); }

 private:
  static constexpr Ticks period_ticks = ticks(250ms);
  /// A disk takes the blobs of about four nodes, so a quarter of its room in a period.
  static constexpr std::uint64_t room_divisor = 16;
  static constexpr std::uint64_t period_bytes_min = 1 << 20;

  std::uint64_t period_bytes_ = period_bytes_min;
  /// Both count bytes.
  std::uint64_t taken_ = 0;
  std::uint64_t served_ = 0;
};

}  // namespace perdure::store
