#pragma once

#include <string>
#include <string_view>

#include "base/file.h"

namespace perdure::site {

/// The text of a `file` for a new site that is like the one which `text` describes. It has no ID,
/// and its key beside it. A site on loopback also gets free ports, and all its parts beside the
/// file, so that both can run.
Result<std::string> text_for_sibling(std::string_view text, const Path& file);

}  // namespace perdure::site
