#pragma once

#include <string>
#include <string_view>

#include "site/site.h"

namespace perdure::site {

inline constexpr std::string_view site_file_name = "site.toml";

/// A machine's first node listens on its `port`, its first names replica on the next, its first
/// etcd on the three after that, and its first coordinator on the last. A second of a kind is this
/// much further on.
inline constexpr int ports_per_slot = 6;
/// One for HTTP, and the next for the site's own commands.
inline constexpr int ports_per_gateway = 2;

Result<Site> read_site(const Path& file);

/// `file` is the absolute path that errors name and that relative paths start from.
Result<Site> parse_site(std::string_view text, const Path& file);

/// Of each part it writes the name, machine and root; `parse_site` works out the rest.
std::string format_site(const Site& site);
/// Only the lines `id` and `former_ids`.
std::string format_ids(const Site& site);

}  // namespace perdure::site
