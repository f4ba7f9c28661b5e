#pragma once

#include "coordinator/survey.h"
#include "health/problem.h"
#include "site/site.h"

namespace perdure::health {

/// What one part said of itself, or why it said nothing. A member of etcd has an empty page,
/// unless it is in reserve.
struct Reading {
  std::string part;
  /// A server of a kind that site.toml does not know counts as `storage`.
  site::Kind kind;
  Result<metrics::Page> page;
  /// For a member of etcd: its process runs, even if it serves no read.
  bool is_alive = false;

  [[nodiscard]] bool is_in_reserve() const {
    return kind == site::Kind::etcd && page && page->has("perdure_build_info");
  }
};

/// The one judgement of health, which `status`, `ps --stuck`, the dashboard and the alerts share.
/// Unless the table of names was known, `readings` may lack servers.
[[nodiscard]] Problems judge(const site::Site& site, const coordinator::Survey& stores,
                             const std::vector<Reading>& readings, bool knew_names = true);

}  // namespace perdure::health
