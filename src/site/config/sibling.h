#pragma once

#include <string>
#include <string_view>

#include "site/site.h"

namespace perdure::site {

/// Stands in site.toml for a folder or a database that an operator has yet to name.
inline constexpr std::string_view unnamed = "?";

/// The text of a `file` for a new site that is like the one which `text` describes. It has no ID,
/// and its key beside it. A site on loopback also gets free ports, and all its parts beside the
/// file, so that both can run. It then withholds the ports that the first site has `published`. Its
/// servers' roots and databases are `unnamed`.
Result<std::string> text_for_sibling(std::string_view text, const Path& file,
                                     std::set<std::uint16_t> published = {});

/// The table of site.toml that gives the server a folder or database outside the site, or nothing.
[[nodiscard]] std::string_view outside_table_of(const Part& server);

/// Fails if that is `unnamed`.
Result<> check_is_named(const Site& site, const Part& server);

}  // namespace perdure::site
