#pragma once

#include <algorithm>

#include "base/time.h"

namespace perdure {

/// The pause before the next try. It is in proportion to the wait so far, and so adds little to it.
[[nodiscard]] constexpr Duration back_off(Duration waited, Duration least, Duration most) {
  return std::clamp(waited / 16, least, most);
}

}  // namespace perdure
