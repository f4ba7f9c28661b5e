#pragma once

#include "site/site.h"

// A site's only node has no other to tell it that its folder is old. So its starts are counted both
// there and in the control store's folder, in the name of an empty file, `starts-N`. A
// random `home-N` in both says that they are of one site.

namespace perdure::site {

/// Refuses a folder that is another site's, or has missed a start. Its processes would repeat what
/// they have done since, and the servers would fence all others. An empty one may start, since it
/// owns nothing until a loss is accepted.
Result<> check_starts(const Site& site, const Part& node);

/// For a start that has opened the node's store, before anything runs. A node that has others to
/// prove it takes the count over, since it may be the only one later. An empty store's start is not
/// counted, so that the right disk can still return.
Result<> count_start(const Site& site, const Part& node, bool has_replicas);

}  // namespace perdure::site
