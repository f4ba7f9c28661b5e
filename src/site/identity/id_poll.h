#pragma once

#include <functional>
#include <optional>

#include "base/site_id.h"
#include "coordinator/node_admin.h"
#include "site/context.h"

namespace perdure::site {

/// The site's ID by these answers, one for each node, or nothing if they leave it open.
///
/// `recorded`, from site.toml, stands while any node has it or is silent. Otherwise an ID must have
/// more nodes than all other IDs and the silent nodes together, or be the only one among nodes that
/// own most shards. Empty nodes do not count. The nodes of release 0.1.0 have ID 0, until all have
/// taken a new one.
[[nodiscard]] std::optional<SiteId> count_ids(SiteId recorded,
                                              const coordinator::NodeAdmin::Replies& replies);

/// Asks the nodes for the site's ID until their answers settle it, and records that in site.toml.
/// A part needs this only if its folder and that file do not have the same ID.
class IdPoll {
 public:
  /// `done` may destroy this object.
  IdPoll(const Context& context, std::function<void(SiteId)> done);

 private:
  void ask();

  const Context& context_;
  std::function<void(SiteId)> done_;
  coordinator::NodeAdmin nodes_;
  std::map<NodeId, io::Address> addresses_;
  Instant began_;
  bool has_complained_ = false;
  Hold timer_;
};

}  // namespace perdure::site
