#pragma once

#include "coordinator/survey.h"
#include "tests/joined_sim/site.h"

namespace perdure::joined_sim {

/// Speaks to the nodes' stores as a coordinator does. Each call runs the site until they have
/// answered, or for a second.
class StoreConsole {
 public:
  explicit StoreConsole(Site& site) : site_(site) {}

  coordinator::NodeAdmin::Replies ask(const coordinator::NodeAdmin::Requests& requests);
  coordinator::ShardView view_of(std::size_t shard);
  /// Has the shard's owner begin a planned move. False if that refuses.
  bool hand_over(const coordinator::ShardView& shard, NodeId heir);

 private:
  Site& site_;
  sim::Machine machine_{site_.world, "store-console"};
};

}  // namespace perdure::joined_sim
