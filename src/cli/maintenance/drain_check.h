#pragma once

#include "coordinator/survey.h"
#include "site/context.h"

namespace perdure::cli {

/// Nodes that are about to be drained. Their machines are then expected to be switched off.
struct Drain {
  std::set<NodeId> added;
  /// With those that are drained already.
  std::set<NodeId> all;
  /// The racks that were named, which may have machines with no node.
  std::set<std::string> racks;
  /// The operator accepts what the site's layout cannot avoid.
  bool is_forced = false;
};

/// Fails unless each of their shards keeps a quorum without any drained node. The code is EAGAIN if
/// time alone may mend that.
Result<> check_shards_outlast(const Drain& drain, const coordinator::Survey& survey);

/// The same for etcd, unless it has too few members to do without any.
Result<> check_etcd_outlasts(const Drain& drain, const site::Context& context);

/// Fails if their processes could move to a node whose CPU cannot run them.
Result<> check_heirs_match(const std::set<NodeId>& leavers, const site::Context& context);

/// Fails if the processes use more memory than the other nodes have in all.
Result<> check_heirs_have_room(const std::set<NodeId>& leavers, const coordinator::Survey& survey);

/// The parts on the machines of these nodes and racks.
std::vector<site::Part> parts_beside(const std::set<NodeId>& nodes,
                                     const std::set<std::string>& racks, const site::Site& site);

}  // namespace perdure::cli
