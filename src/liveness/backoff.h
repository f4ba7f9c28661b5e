#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace perdure::liveness {

/// The pauses between tries at a peer. They double, and each is drawn from the upper half of its
/// range, so that nodes that failed together do not try again together.
class Backoff {
 public:
  /// `random` is any random number.
  [[nodiscard]] Duration next(Duration least, Duration most, std::uint64_t random) {
    range_ = std::clamp(2 * range_, least, most);
    const Duration half = range_ / 2;
    return half + Duration(random % half.count());
  }
  void reset() { range_ = {}; }
  /// The most that the last pause could have been.
  [[nodiscard]] Duration range() const { return range_; }

 private:
  Duration range_{};
};

}  // namespace perdure::liveness
