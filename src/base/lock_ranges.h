#pragma once

#include <fcntl.h>

#include <cstdint>
#include <vector>

#include "base/result.h"

namespace perdure {

/// The most separate ranges that one owner may have locked in one file.
inline constexpr std::size_t lock_ranges_max = 1024;

/// A lock of fcntl(2) on the bytes from `start` up to `end`.
struct LockRange {
  /// The end of a lock that reaches however far the file grows.
  static constexpr std::uint64_t no_end = UINT64_MAX;

  /// F_RDLCK, F_WRLCK or F_UNLCK.
  int type = F_UNLCK;
  std::uint64_t start = 0;
  std::uint64_t end = no_end;

  /// Whether two owners could not hold both.
  [[nodiscard]] bool excludes(const LockRange& other) const;
};

/// Whether it lies in the bytes that SQLite's file format sets aside for locks.
[[nodiscard]] constexpr bool is_sqlites(const LockRange& range) {
  constexpr std::uint64_t start = 1 << 30;
  return range.start >= start && range.end <= start + 512;
}

/// What one owner holds in one file, in order. No two overlap, and neighbours of a type are joined.
using LockRanges = std::vector<LockRange>;

/// What is held once `change` has replaced whatever lay in its range. ENOLCK past the limit.
[[nodiscard]] Result<LockRanges> with_lock(const LockRanges& held, const LockRange& change);

}  // namespace perdure
