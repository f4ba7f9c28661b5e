#pragma once

#include "base/fd.h"
#include "site/site.h"

// A storage server shows which site is serving a folder of `[roots]`, by the name of an abstract
// Unix socket that takes no connection. So only its network namespace can see that.

namespace perdure::site {

/// It shows for as long as the result is open. That is empty if the server has no root.
[[nodiscard]] Fd sign_root(const Site& site, const Part& server);

[[nodiscard]] bool does_another_site_serve_root(const Site& site, const Part& server);

}  // namespace perdure::site
