#pragma once

#include <cstddef>

#include "store/timing.h"

namespace perdure::store {

/// What first and large checkpoints, this node's and others', have lately asked of its disk.
class BulkLoad {
 public:
  /// `has_bulk` is whether the disk is busy or resting, with bulk under way or waiting.
  void tick(bool has_bulk) {
    busy_ticks_ = busy_ticks_ * memory + (has_bulk ? 1 : 0);
    written_bytes_ *= memory;
  }
  void on_written(std::size_t bytes) { written_bytes_ += static_cast<double>(bytes); }

  /// Whether bulk takes much of the disk's time, and gets through slowly.
  [[nodiscard]] bool is_crowding() const {
    return busy_ticks_ >= busy_ticks_min && written_bytes_ < busy_ticks_ * slow_bytes_per_tick;
  }

 private:
  /// The part of both sums that outlasts a tick.
  static constexpr double memory = 1 - 1.0 / ticks(1s);
  static constexpr double busy_ticks_min = ticks(200ms);
  static constexpr double slow_bytes_per_tick = 50.0 * (1 << 20) / ticks(1s);

  double busy_ticks_ = 0;
  double written_bytes_ = 0;
};

}  // namespace perdure::store
