#pragma once

#include "kit/redis/connection.h"

namespace perdure::kit::redis {

/// Refuses a Redis that may lose confirmed writes. Its settings can change at any time, so each
/// commit asks again.
class SettingsCheck {
 public:
  /// Runs the commands, and in the same round trip finds out whether their writes are safe.
  Result<> run_after(Connection& connection, std::vector<Command> commands);
  /// Whether that found Redis past its `maxmemory`.
  [[nodiscard]] bool is_full() const { return is_full_; }

 private:
  /// Redis's counts when its log was last known to be in use: of changes, and of all commands.
  std::string changes_;
  std::int64_t commands_run_ = 0;
  /// And its replication ID, which a time as a replica changes.
  std::string history_;
  bool is_full_ = false;
};

}  // namespace perdure::kit::redis
