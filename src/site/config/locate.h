#pragma once

#include "site/site.h"

namespace perdure::site {

/// Which site the user means: --site, or else --dir or PERDURE_DIR, or else their personal site.
struct Location {
  Path dir;
  Path file;

  /// The user has named no site.
  [[nodiscard]] bool is_personal() const;
  /// The absolute path of site.toml, which need not exist.
  [[nodiscard]] Result<Path> site_file() const;
};

/// For a command that needs the site to exist. It starts nothing.
Result<Site> find_site(const Location& location);

/// For `run` and `resume`. Where there is no site yet and no option names one, it makes a personal
/// one: one node, no etcd, and storage-0 serving "/". It quietly starts whatever part of a personal
/// site is not running, and returns once that site is ready. Any other site is left to its
/// operator.
Result<Site> ensure_site(const Location& location);

/// Fails if what runs on this machine is another release, or a copy's original.
Result<> check_takes_commands(const Site& site);

}  // namespace perdure::site
