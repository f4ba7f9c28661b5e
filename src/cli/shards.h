#pragma once

#include "coordinator/plan.h"
#include "coordinator/survey.h"
#include "site/context.h"

namespace perdure::cli {

/// A site's shards, as a command sees them: blocking calls to the stores of its nodes.
class Shards {
 public:
  explicit Shards(const site::Context& context);

  /// Fails if no node answers, or if site.toml has another count of shards than the nodes.
  Result<coordinator::Survey> survey();
  /// Has some nodes seek those that did not answer, so that a later survey shows any that run.
  void seek_missing(const coordinator::Survey& survey);
  /// Fails if a node runs that this machine does not reach, or that its site.toml lacks. The survey
  /// is then no ground for calling a replica lost.
  [[nodiscard]] Result<> check_is_complete(const coordinator::Survey& survey) const;
  /// Reaches only nodes that answered the last survey, and have not restarted since.
  coordinator::NodeAdmin::Replies ask(const coordinator::NodeAdmin::Requests& requests);
  /// Says if the nodes of the last survey had taken `exclusions`. If not, it reads that again,
  /// since another command may have changed it, and tells them.
  Result<bool> announce(store::Exclusions& exclusions, const coordinator::Survey& survey,
                        control::Store& control);

 private:
  const site::Context& context_;
  coordinator::NodeAdmin nodes_;
  /// With the nodes that site.toml has gained since the command began, and whether `nodes_` lacks
  /// any.
  std::map<NodeId, io::Address> addresses_;
  bool has_new_nodes_ = false;
  Hold following_;
};

/// `up` waits neither for etcd nor for a coordinator to write the plan, so they may need a moment.
Result<coordinator::StoredPlan> await_plan(const site::Context& context, control::Store& control);

}  // namespace perdure::cli
