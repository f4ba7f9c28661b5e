#pragma once

#include "site/site.h"

namespace perdure::site {

/// Fails if this machine's nodes and names replicas run from other folders than this site.toml's,
/// as when it is a copy of a running site. The copy has the same addresses and key, so its commands
/// would change the original, and its servers would take the original's places.
Result<> check_no_twin_runs(const Site& site);

}  // namespace perdure::site
