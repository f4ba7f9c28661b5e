#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metrics/page.h"
#include "site/site.h"

namespace perdure::site {

/// A hash for each thing on which all machines' site.toml must agree: "machines", "parts" and
/// "settings". Paths, sizes, URLs and the order of entries are left out. Each fits a gauge.
using Digests = std::vector<std::pair<std::string, double>>;
[[nodiscard]] Digests digests_of(const Site& site);

/// What `edited` says of a running part that only a restart would apply, in words, or nothing.
[[nodiscard]] std::string find_unapplied(const Site& at_start, const std::string& name,
                                         const Site& edited);

/// Reports what a part's site.toml says now, and whether the part runs as it says. That takes one
/// `stat` for each report, and a reading of the file after each edit.
class DriftWatch {
 public:
  DriftWatch(const Site& at_start, std::string part)
      : at_start_(at_start), part_(std::move(part)) {}

  void report(metrics::Page& page);

 private:
  void look();

  const Site& at_start_;
  std::string part_;
  /// When the file was last changed, as of the last look.
  std::optional<Duration> changed_at_;
  Digests digests_;
  std::string unapplied_;
};

/// Adds the nodes of `site` that the page's query does not know, if it names any.
void list_other_nodes(const Site& site, metrics::Page& page);
/// Stands in for the entry that site.toml lacks, for a command that only looks.
[[nodiscard]] Part stand_in_for(const metrics::NodeEntry& node);
/// The same for a server. Nothing if site.toml could not list one of that name.
[[nodiscard]] std::optional<Part> stand_in_for(const std::string& server);

}  // namespace perdure::site
