#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace perdure {

/// How long a caller's request may wait to share a commit with others. It goes by the longest of
/// its last three pauses. So one that calls now and then shares, also when two of its calls happen
/// to come close together. One that calls in a loop soon waits for a tenth of its time at most.
class CallerPatience {
 public:
  [[nodiscard]] Duration after_pause(Duration pause) {
    const Duration longest = std::max({pause, pauses_[0], pauses_[1]});
    pauses_ = {pause, pauses_[0]};
    return longest < loop_pause_max ? longest / 10 : longest / 2;
  }

 private:
  static constexpr Duration loop_pause_max = 20ms;

  std::array<Duration, 2> pauses_{};
};

}  // namespace perdure
