#pragma once

#include <array>
#include <vector>

#include "backup/archive.h"
#include "base/lifetime.h"
#include "net/keys.h"
#include "site/lifecycle/intent.h"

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
  site::IntentFile intent_file;
  site::Intent intent;
  /// An interrupted restore has left that file, and perhaps some of the site.
  bool is_begun = false;
  /// These keep another restore from the same machines.
  std::vector<Hold> reservations;
};

/// Goes by `file` if that exists, and otherwise by the first site's. It takes the parts of
/// `machine` or, if that is empty, of this host. It makes nothing but empty folders, and fails
/// unless their places are free, but for what an interrupted restore has left there.
Result<NewSite> plan_site(const Archive& archive, const Manifest& manifest, const Path& file,
                          const std::string& machine);

/// In a part's folder, until the restore is done.
inline constexpr const char* draft_name = "restoring";
/// All that a restore may put in a part's folder.
inline constexpr std::array restored_names{"store", "copies", "cache", "manifest"};

}  // namespace perdure::backup
