#pragma once

#include "site/site.h"

// Keeps the passwords of a site's databases from the other users of its machines.

namespace perdure::site {

/// Closes `file` to other users if `url`, which it holds, has a password.
Result<> guard_password(const Path& file, const std::string& url);

/// The same for site.toml, and all of its URLs.
Result<> guard_passwords(const Site& site);

}  // namespace perdure::site
