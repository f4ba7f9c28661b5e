#pragma once

#include "site/site.h"

// A site's only node has no other to tell it that its folder is old. So its starts are counted both
// there and in the control store's folder, in the name of an empty file, `starts-N`.

namespace perdure::site {

/// Refuses a folder that has missed a start. Its processes would repeat what they have done since,
/// and the servers would fence all others.
Result<> check_starts(const Site& site, const Part& node);

/// For a start that has opened the node's store, before anything runs.
Result<> count_start(const Site& site, const Part& node);

}  // namespace perdure::site
