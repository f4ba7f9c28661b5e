#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace perdure {

/// How long a caller's request may wait to share a commit with others: a tenth of the longest of
/// its last three pauses. So one that calls now and then is slowed by about 10% at most, also when
/// two of its calls happen to come close together. One that calls in a loop soon hardly waits.
class CallerPatience {
 public:
  [[nodiscard]] Duration after_pause(Duration pause) {
    const Duration longest = std::max({pause, pauses_[0], pauses_[1]});
    pauses_ = {pause, pauses_[0]};
    return longest / 10;
  }

 private:
  std::array<Duration, 2> pauses_{};
};

}  // namespace perdure
