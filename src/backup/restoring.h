#pragma once

#include "backup/archive.h"
#include "backup/new_site.h"

namespace perdure::backup {

/// Fills the folders of the new site's parts, as if it had lost power at the cut. Its shards are
/// placed afresh. Nothing can be started unless this has finished, and a repeat finishes it.
Result<> restore(const Archive& archive, const Manifest& manifest, const NewSite& target,
                 const std::function<void(std::string_view)>& on_progress);

}  // namespace perdure::backup
