#pragma once

#include <string>

#include "base/file.h"

namespace perdure::testing {

/// While it lasts, it counts the lookups, opens, reads and listings of this program below a folder,
/// SQLite's too, and fails some of them with EIO.
class FailingReads {
 public:
  /// From the call with that number, counted from 1, so many fail.
  FailingReads(const Path& folder, int first, int count = 1);
  FailingReads(const FailingReads&) = delete;
  FailingReads& operator=(const FailingReads&) = delete;
  ~FailingReads();

  /// The first call that has failed, or nothing if there were too few.
  [[nodiscard]] std::string struck() const;
};

}  // namespace perdure::testing
