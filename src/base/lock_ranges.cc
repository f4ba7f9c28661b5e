#include "base/lock_ranges.h"

#include <algorithm>

namespace perdure {

bool LockRange::excludes(const LockRange& other) const {
  if (type == F_UNLCK || other.type == F_UNLCK) return false;
  return start < other.end && other.start < end && (type == F_WRLCK || other.type == F_WRLCK);
}

Result<LockRanges> with_lock(const LockRanges& held, const LockRange& change) {
  LockRange joined = change;
  LockRanges ranges;
  for (const LockRange& old : held) {
    if (old.type == change.type && old.start <= change.end && change.start <= old.end) {
      joined.start = std::min(joined.start, old.start);
      joined.end = std::max(joined.end, old.end);
      continue;
    }
    if (old.start < change.start) {
      ranges.push_back({old.type, old.start, std::min(old.end, change.start)});
    }
    if (old.end > change.end)
      ranges.push_back({old.type, std::max(old.start, change.end), old.end});
  }
  if (change.type != F_UNLCK) ranges.push_back(joined);
  if (ranges.size() > lock_ranges_max) return fail(ENOLCK);
  std::ranges::sort(ranges, {}, &LockRange::start);
  return ranges;
}

}  // namespace perdure
