#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/plan/plan.h"

namespace perdure::lab {

/// Names of parts, such as "node-3" or "ledger-0".
using Parts = std::set<std::string>;

bool is_server(const std::string& part);
/// A ledger or a queue server.
bool may_have_database(const std::string& part);
bool is_node(const std::string& part);
bool is_etcd(const std::string& part);
bool is_naming(const std::string& part);
bool is_coordinator(const std::string& part);

struct MachineLayout {
  std::string name;
  std::string rack;
  Parts parts;
};

using Layout = std::vector<MachineLayout>;

/// A node on each machine, with the other parts spread over machines and racks. With
/// `leaders_together`, the first machine has etcd-0, names-0 and coordinator-0.
Layout spread_parts(const Scale& scale, bool leaders_together = false);

/// For each machine, which of `hosts` real ones it is on. A host's machines are all of one rack.
Result<std::vector<int>> share_out(const Layout& layout, int hosts);

/// Moves each of `parts` to a machine of its own in the same rack, so that it can lose its power,
/// disk or network alone.
Layout set_apart(Layout layout, const Parts& parts);

Parts all_parts(const Layout& layout);
/// The servers that the site must replicate.
Parts replicated_servers(const Plan& plan, const Layout& layout);
/// Places in `layout` of the machines that run any of `parts`.
std::vector<int> machines_of(const Layout& layout, const Parts& parts);

template <typename Wanted>
Parts those_of(Parts parts, Wanted wanted) {
  std::erase_if(parts, [&](const std::string& part) { return !wanted(part); });
  return parts;
}

}  // namespace perdure::lab
