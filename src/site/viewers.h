#pragma once

#include "net/network.h"
#include "site/site.h"

namespace perdure::site {

/// All that any part lets the holder of a viewer key ask.
[[nodiscard]] net::ViewerRules viewer_rules();

/// Writes a site.toml with no passwords, and the viewer key of `key`, into a folder that is new,
/// empty or a viewer's already.
Result<> make_viewer_folder(Site site, const net::Key& key, const Path& folder);

}  // namespace perdure::site
