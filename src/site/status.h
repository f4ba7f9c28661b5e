#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "site/context.h"
#include "site/shard_health.h"

namespace perdure::site {

struct PartStatus {
  Part part;
  /// Only for a part on this machine.
  std::optional<pid_t> pid;
  /// Empty if it has none.
  std::string address;
  /// "running", "starting", "frozen" (by a signal), "unreachable", "stopped", or "unknown" for a
  /// part on another machine that nothing reports on.
  std::string_view state;
};

struct Status {
  std::vector<PartStatus> parts;
  ShardHealth shards;
};

/// From the parts' folders, the nodes and the name service. It waits a second for each.
Status read_status(const Context& context);

}  // namespace perdure::site
