#pragma once

#include "names/cache.h"
#include "site/context.h"

namespace perdure::site {

/// Opens a names replica's saved table, once the site's ID is known. Another site's table is set
/// aside, since one that is merged once spreads for good. It returns at once if the folder has
/// the ID that is `recorded` in site.toml. Otherwise it runs the loop, for as long as it takes.
Result<names::Cached> open_own_table(const PartContext& context, SiteId recorded);

}  // namespace perdure::site
