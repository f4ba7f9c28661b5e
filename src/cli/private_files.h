#pragma once

#include <string>
#include <vector>

#include "site/site.h"

/// The files that no program may read.
namespace perdure::cli {

/// Where the database's client library may find a password or a key.
[[nodiscard]] std::vector<Path> secret_files(site::Kind kind, const std::string& url);
/// Those of all the site's databases, the files that hold their URLs, and the gateways' private
/// keys. Any machine may have them, since such a part can be moved.
[[nodiscard]] std::vector<Path> secret_files(const site::Site& site);

/// Those, and Site::private_paths.
[[nodiscard]] std::vector<Path> private_paths(const site::Site& site, const site::Machine& machine);

}  // namespace perdure::cli
