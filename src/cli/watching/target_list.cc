#include "cli/watching/target_list.h"

#include "site/config/site_file.h"
#include "site/monitoring/targets.h"

namespace perdure::cli {

void TargetList::make(std::vector<names::Entry> servers, std::function<void(std::string)> done) {
  site::Site site = site::read_site(context_.site.file).value_or(context_.site);
  const auto client = clients_.emplace(clients_.end(), *context_.loop, *context_.network,
                                       site.node_addresses(), site.shard_count, nullptr);
  remote::Request::Survey survey;
  survey.set_pattern("*");
  survey.set_only_published(true);
  client->survey(survey, [this, client, site = std::move(site), servers = std::move(servers),
                          done = std::move(done)](const remote::Census& census) {
    std::vector<site::PublishedProcess> processes;
    for (const remote::ProcessInfo& process : census.processes) {
      if (process.published().empty()) continue;
      processes.push_back({process.name(), process.node(), process.published()});
    }
    done(site::list_targets(site, servers, processes));
    context_.loop->post(lifetime_.guard([this, client] { clients_.erase(client); }));
  });
}

}  // namespace perdure::cli
