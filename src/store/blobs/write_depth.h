#pragma once

#include <array>
#include <cstddef>

#include "base/time.h"

namespace perdure::store {

/// How many writes of blobs the disk is given at once. A disk that is far away takes as long for
/// several as for one. One that is short of bandwidth or of requests does not, and there the log
/// would wait behind them all. So a round of writes may take about twice as long as a single page.
class WriteDepth {
 public:
  /// A page was written, with no blob under way.
  void on_page_written(Duration took);
  void on_round_written(std::size_t writes, Duration took);

  [[nodiscard]] std::size_t writes() const { return writes_; }

 private:
  /// The least of these is the disk's own delay, without the waits for a CPU or for other writers.
  std::array<Duration, 8> page_times_{};
  std::size_t pages_ = 0;
  std::size_t writes_ = 1;
};

}  // namespace perdure::store
