#pragma once

#include "backup/manifest.pb.h"
#include "net/keys.h"
#include "site/site.h"

namespace perdure::backup {

/// The site that a restore makes. Its ID and its key are its own, so that no part of it takes up a
/// folder of the first site, or speaks with a part of that.
struct NewSite {
  site::Site site;
  /// Of its site.toml.
  std::string text;
  net::KeySet keys;
  /// Those that are restored here.
  std::vector<site::Part> parts;
};

/// Goes by `file` if that exists, and otherwise by the first site's. It takes the parts of
/// `machine` or, if that is empty, of this host. It changes nothing, and fails unless their places
/// are free.
Result<NewSite> plan_site(const Manifest& manifest, const Path& file, const std::string& machine);

/// In a part's folder, until the restore is done.
inline constexpr const char* draft_name = "restoring";

}  // namespace perdure::backup
