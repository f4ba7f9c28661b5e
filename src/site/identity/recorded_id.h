#pragma once

#include "base/site_id.h"
#include "site/site.h"

// The keys `id` and `former_ids` of site.toml, which the parts keep up to date.

namespace perdure::site {

/// What the file says now, which another part may have changed since this one read it.
[[nodiscard]] SiteId recorded_id(const Site& site);

/// Whether this process could replace the file with one of the same owner.
[[nodiscard]] bool can_record_id(const Site& site);

/// Makes that the file's `id`, and adds the one that it had to `former_ids`. The file keeps its
/// other lines, its owner and its mode.
Result<> record_id(const Site& site, SiteId id);

/// The same, for a part that runs on if it cannot. Its log then says what to write.
void try_to_record_id(const Site& site, SiteId id);

/// The edit that `record_id` makes.
Result<std::string> with_id(std::string_view text, const Path& file, SiteId id);

}  // namespace perdure::site
