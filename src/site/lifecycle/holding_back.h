#pragma once

// `up --except` can stop a replicated server only once the nodes are up, and they would start it
// first. So until its stop is logged, the command locks a file beside the server's folder, and no
// node of this host starts that server. The lock ends with the command, however that ends.

#include "base/lifetime.h"
#include "site/site.h"

namespace perdure::site {

Result<Hold> bar_starts_of(const Part& server);
[[nodiscard]] bool is_barred(const Part& server);

}  // namespace perdure::site
