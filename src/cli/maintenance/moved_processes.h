#pragma once

#include <map>
#include <set>

#include "remote/client.h"
#include "site/context.h"

namespace perdure::cli {

/// Follows the processes that a drain moves, until they run again.
class MovedProcesses {
 public:
  /// Before the drain: it notes those that run on these nodes.
  MovedProcesses(const site::Context& context, const std::set<NodeId>& nodes);

  /// After their shards have moved. It fails, with names, if one is parked or is not back by the
  /// deadline. So it does if any process of the site has lost its memory to another for `grace`.
  /// `moved` are the shards that these nodes owned last, whichever command moved them.
  Result<> await_resumes(const std::set<ShardId>& moved, Instant deadline, Duration grace);

 private:
  remote::Census survey();

  const site::Context& context_;
  remote::Client client_;
  /// Those that have yet to be seen running elsewhere, with their shards.
  std::map<std::string, ShardId> awaited_;
};

}  // namespace perdure::cli
