#pragma once

#include "base/lock_ranges.h"
#include "files/state.pb.h"

namespace perdure::files {

using SavedRanges = google::protobuf::RepeatedPtrField<SavedRange>;

[[nodiscard]] inline SavedRanges save_ranges(const LockRanges& ranges) {
  SavedRanges saved;
  for (const LockRange& range : ranges) {
    SavedRange& one = *saved.Add();
    one.set_type(range.type);
    one.set_start(range.start);
    one.set_end(range.end);
  }
  return saved;
}

[[nodiscard]] inline LockRanges restore_ranges(const SavedRanges& saved) {
  LockRanges ranges;
  for (const SavedRange& one : saved) ranges.push_back({one.type(), one.start(), one.end()});
  return ranges;
}

}  // namespace perdure::files
