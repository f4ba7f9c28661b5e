#pragma once

#include <cstdint>

#include "base/hash.h"

namespace perdure::kit::sqlite {

/// For a row, since SQLite does not notice a flipped bit. It is stored, so changing it is a change
/// of format. It is never 0, which can stand for a row that has none.
template <typename... Values>
std::int64_t checksum_of(const Values&... values) {
  std::uint64_t hash = 0;
  ((hash = hash64(values, hash)), ...);
  return static_cast<std::int64_t>(hash | 1);
}

}  // namespace perdure::kit::sqlite
