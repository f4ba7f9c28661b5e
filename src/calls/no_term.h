#pragma once

#include "base/time.h"

namespace perdure::calls {

/// The term of a standing lease that never lapses. It can be added to any clock's reading.
inline constexpr Duration no_term = std::chrono::years(100);

}  // namespace perdure::calls
