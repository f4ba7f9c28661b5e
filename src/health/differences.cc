#include "health/differences.h"

#include <fmt/ranges.h>

#include <set>

#include "site/monitoring/drift.h"

namespace perdure::health {
namespace {

/// One for each machine.
std::vector<Problem::Cause> find_other_files(const site::Site& listed,
                                             const std::vector<Reading>& readings) {
  const site::Digests own = site::digests_of(listed);
  std::vector<Problem::Cause> causes;
  std::set<std::string_view> machines;
  for (const Reading& one : readings) {
    if (!one.page) continue;
    std::vector<std::string_view> differing;
    for (const auto& [aspect, digest] : own) {
      const double theirs = one.page->value("perdure_site_file_digest", aspect);
      if (theirs != 0 && theirs != digest) differing.push_back(aspect);
    }
    const site::Part* part = differing.empty() ? nullptr : listed.find(one.part);
    if (part == nullptr || !machines.insert(part->machine->name).second) continue;
    causes.push_back({one.part, fmt::format("the file on {} has other {}", part->machine->name,
                                            fmt::join(differing, " and "))});
  }
  return causes;
}

}  // namespace

void judge_differences(const site::Site& listed, const std::vector<site::Part>& unlisted,
                       const std::vector<Reading>& readings, Problems& problems) {
  std::vector<Problem::Cause> missing;
  missing.reserve(unlisted.size());
  for (const site::Part& part : unlisted) {
    missing.push_back({part.name, is_server(part.kind) ? "it has data, and has not been retired"
                                                       : "a coordinator's site.toml lists it"});
  }
  if (!missing.empty()) {
    std::string headline = counted(missing.size(), "part") + " missing from this site.toml";
    problems.push_back({"unlisted", false, std::move(headline), std::move(missing),
                        "List each under a machine, or retire it."});
  }
  std::vector<Problem::Cause> others = find_other_files(listed, readings);
  if (others.empty()) return;
  std::string headline = counted(others.size(), "machine") + " with another site.toml";
  problems.push_back({"site-files-differ", false, std::move(headline), std::move(others),
                      "Copy the right file to every machine, and to viewers."});
}

}  // namespace perdure::health
