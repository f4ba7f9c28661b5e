#pragma once

#include "base/site_id.h"
#include "names/names.pb.h"
#include "site/context.h"

namespace perdure::site {

/// Releases 0.1.0 and 0.2.0 saved no ID with a table of names. Such a table is another site's if it
/// shares no volume with the control store's bindings or, failing those, with the tables of most
/// nodes. This runs the loop until one of the two shows some binding, or both show none, or a node
/// with the site's ID shows one of the table's volumes.
[[nodiscard]] bool is_old_table_foreign(const Context& context, SiteId site,
                                        const std::vector<names::Entry>& table);

}  // namespace perdure::site
