#include "site/monitoring/targets.h"

#include <nlohmann/json.hpp>

namespace perdure::site {
namespace {

using Json = nlohmann::json;

Json group_for(const std::string& name, std::string_view kind, const std::string& address) {
  return {{"targets", {address}},
          {"labels", {{"instance", name}, {"kind", kind}, {"__param_part", name}}}};
}

}  // namespace

std::string list_targets(const Site& site, const std::vector<names::Entry>& servers,
                         const std::vector<PublishedProcess>& processes) {
  std::map<std::string, const names::Entry*> unlisted;
  for (const names::Entry& server : servers) {
    if (!server.address().empty()) unlisted[server.name()] = &server;
  }
  Json groups = Json::array();
  for (const Part& part : site.parts) {
    if (part.kind == Kind::etcd) continue;
    const auto server = unlisted.extract(part.name);
    Json group = group_for(part.name, name_of(part.kind),
                           server ? server.mapped()->address() : part.address.text());
    group["labels"]["machine"] = part.machine->name;
    group["labels"]["rack"] = part.machine->rack;
    groups.push_back(std::move(group));
    for (const PublishedProcess& process : processes) {
      if (part.kind != Kind::node || part.number != process.node) continue;
      groups.push_back({{"targets", {process.address}},
                        {"labels",
                         {{"instance", process.name},
                          {"kind", "process"},
                          {"machine", part.machine->name},
                          {"rack", part.machine->rack}}}});
    }
  }
  for (const auto& [name, server] : unlisted) {
    groups.push_back(group_for(name, server->kind(), server->address()));
  }
  return groups.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace perdure::site
