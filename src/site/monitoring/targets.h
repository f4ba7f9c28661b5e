#pragma once

#include "names/names.pb.h"
#include "site/site.h"

namespace perdure::site {

struct PublishedProcess {
  std::string name;
  std::uint64_t node = 0;
  std::string address;
};

/// Where each part serves its metrics, as JSON for Prometheus's HTTP service discovery. `servers`
/// is the table of names. One that has never run is listed with port 0, so that it shows as down.
[[nodiscard]] std::string list_targets(const Site& site, const std::vector<names::Entry>& servers,
                                       const std::vector<PublishedProcess>& processes);

}  // namespace perdure::site
