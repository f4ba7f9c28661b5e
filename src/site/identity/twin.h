#pragma once

#include "site/site.h"

namespace perdure::site {

enum class Purpose : std::uint8_t { command, start };

/// Fails if this machine's nodes and names replicas run from other folders than this site.toml's,
/// as when it is a copy of a running site. The copy has the same addresses and key, so its commands
/// would change the original, and its servers would take the original's places.
///
/// A command may have only site.toml and the key, which are then meant to reach the site. So a
/// missing folder counts only where parts are to be started, and its machine has another here.
Result<> check_no_twin_runs(const Site& site, Purpose purpose);

}  // namespace perdure::site
