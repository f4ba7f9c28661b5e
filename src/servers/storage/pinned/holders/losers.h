#pragma once

#include <set>

#include "base/id.h"
#include "servers/storage/pinned/log/intent_log.h"

namespace perdure::servers::storage {

/// The file `losers`: the holders that have lost their locks while the log had unfinished changes.
///
/// A start commits its revocations only after its redo, which spoils the evidence for them. And an
/// edit that waits for its disk may outlast several starts. So a later start takes them from here,
/// for as long as the log has a change from that time.
class Losers {
 public:
  Losers(Path file, const IntentLog& log) : file_(std::move(file)), log_(log) {}

  /// Takes over those of earlier starts.
  Result<> start();
  /// It syncs them, if any is new.
  Result<> add(const std::set<ProcessId>& processes);
  [[nodiscard]] const std::set<ProcessId>& all() const { return all_; }

 private:
  Path file_;
  const IntentLog& log_;
  /// The log's highest number at this start.
  std::int64_t last_ = 0;
  std::set<ProcessId> all_;
};

}  // namespace perdure::servers::storage
