#pragma once

#include "base/site_id.h"
#include "site/site.h"

// The file `manifest` says whose a folder is: docs/design/restart.md.

namespace perdure::site {

struct Manifest {
  /// 0 until the part has learnt it.
  SiteId site;
  std::string part;

  friend bool operator==(const Manifest&, const Manifest&) = default;
};

/// Blank if the file is missing or damaged. The part then writes it again, so its loss only skips
/// one check. One that cannot be read is an error.
Result<Manifest> read_manifest(const Path& folder);

/// It writes in place, and syncs only if the folder was another's.
Result<> write_manifest(const Path& folder, const Manifest& manifest);

/// Notes that the part's folder belongs to that site. A part must start on a full disk, so a
/// failure is only logged.
void stamp_folder(const Part& part, SiteId site);

/// The site that the part's folder belongs to. A node's store has the last word, since it takes its
/// ID before its first replica, and may be emptied on its own.
Result<SiteId> site_of_folder(const Part& part);

/// Refuses a folder that has another site's data, or another part's, and leaves it as it is. The
/// caller holds its lock.
Result<> check_folder(const Site& site, const Part& part);

}  // namespace perdure::site
