#pragma once

#include <cstdint>

namespace perdure::stub {

/// An input that a stub gave its program without the node, and that a replay must give it again.
struct Note {
  std::int64_t value = 0;
  /// So many more followed, each one higher than the last.
  std::uint32_t repeats = 0;
};

}  // namespace perdure::stub
