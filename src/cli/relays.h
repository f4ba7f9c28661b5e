#pragma once

#include <vector>

#include "calls/paths.h"
#include "site/site.h"

namespace perdure::cli {

/// Lets the nodes of all other hosts carry the calls of `self` round a cut.
inline void set_relays(calls::Paths& paths, const site::Site& site, const site::Part& self) {
  std::vector<calls::Paths::Node> others;
  for (const site::Part& node : site.parts_of(site::Kind::node)) {
    if (node.address.host != self.address.host)
      others.push_back({node.address, node.machine->rack});
  }
  paths.set_nodes(self.machine->rack, others);
}

}  // namespace perdure::cli
