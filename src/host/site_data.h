#pragma once

#include <string>

/// Recognises a site's data by its contents. No list of paths could name it all: a backup may be
/// copied anywhere, a site may be moved, and another may stand beside it.
///
/// These look with the calling thread's rights, so they recognise whatever that thread could read.
namespace perdure::host {

/// Whether the folder is that of any site's part, or holds a server's database.
[[nodiscard]] bool holds_site_data(int folder);

/// Whether this entry of the folder is a part of a backup, or a site's key, `site.toml` or
/// `control`.
[[nodiscard]] bool is_site_data(int folder, const std::string& name);

}  // namespace perdure::host
