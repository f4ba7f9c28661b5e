#pragma once

#include <map>
#include <set>

#include "coordinator/survey.h"
#include "remote/client.h"
#include "site/context.h"

namespace perdure::cli {

/// Follows the processes that a drain or a retirement moves, until they run again.
class MovedProcesses {
 public:
  /// Before the move: it notes those that run on these nodes. If nodes have shares of memory, it
  /// gives them the time to weigh any process that has just grown.
  MovedProcesses(const site::Context& context, std::set<NodeId> nodes,
                 const coordinator::Survey& shards);

  /// A process that waits for a server then counts as back.
  void excuse_waits_for_servers() { excuses_waits_for_servers_ = true; }

  /// After their shards have moved. It fails, with names, if one is parked or is not back by the
  /// deadline. So it does if any process of the site has lost its memory to another for long.
  /// `undoing` is the command that calls the move off.
  Result<> await_resumes(const coordinator::Survey& shards, Instant deadline,
                         std::string_view undoing);

 private:
  remote::Census survey();

  const site::Context& context_;
  std::set<NodeId> nodes_;
  remote::Client client_;
  Hold following_;
  bool excuses_waits_for_servers_ = false;
  /// Those that have yet to be seen running elsewhere, with their shards.
  std::map<std::string, ShardId> awaited_;
};

}  // namespace perdure::cli
