#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "site/context.h"
#include "site/status/replicated_servers.h"
#include "site/status/shard_health.h"

namespace perdure::site {

struct PartStatus {
  /// A replicated server has the machine that it runs on now.
  Part part;
  /// Only for a part on this machine.
  std::optional<pid_t> pid;
  /// Empty if it has none.
  std::string address;
  /// "running", "starting", "frozen" (by a signal), "unreachable", "stopped", "locked-out" if it
  /// holds none of this machine's keys, "other-release" if it has other protocols, or "unknown" for
  /// a part on another machine that nothing reports on.
  std::string_view state;
  /// The release of Perdure that it runs, or empty if that is not known.
  std::string version;
  /// For one that is stopped here: how its last run ended, unless it was told to stop.
  std::string ending;
  /// Its own, or that of the copy which serves.
  Path folder;
  /// For a replicated server. It is blank if no node reports on that.
  std::optional<ReplicatedServer> replicated;
};

struct Status {
  std::vector<PartStatus> parts;
  ShardHealth shards;
};

/// From the parts' folders, the nodes and the name service. It waits a second for each.
Status read_status(const Context& context);

/// Asks each part on another machine for itself, which takes a connection to each. That gives its
/// version, and leaves none "unknown" but servers with no address.
void ask_distant_parts(const Context& context, Status& status);

}  // namespace perdure::site
