#pragma once

#include "base/fd.h"
#include "site/site.h"

// A storage server shows which site is serving a folder of `[roots]`, by a read lock on one byte of
// it. Nobody can take a write lock on a folder, so this is in nobody's way.

namespace perdure::site {

/// It shows for as long as the result is open. That is empty if the server has no root, or the file
/// system takes no such lock.
[[nodiscard]] Fd sign_root(const Site& site, const Part& server);

[[nodiscard]] bool does_another_site_serve_root(const Site& site, const Part& server);

}  // namespace perdure::site
