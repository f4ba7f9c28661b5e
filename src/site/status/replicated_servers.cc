#include "site/status/replicated_servers.h"

#include <algorithm>

#include "site/identity/part_folder.h"
#include "volumes/replicated/inquiry.h"

namespace perdure::site {
namespace {

using volumes::CopyState;
using volumes::VolumeStatus;
/// By node.
using Views = std::map<std::uint64_t, const VolumeStatus*>;

std::string_view name_of(CopyState::Phase phase) {
  if (phase == CopyState::WHOLE) return "whole";
  if (phase == CopyState::SEEDING) return "seeding";
  return phase == CopyState::FAILED ? "failed" : "opening";
}

/// A deposed owner may not know it yet, but has a lower ballot.
auto rank_of(const VolumeStatus& view) {
  return std::tuple(view.volume().is_retired(), view.ballot(),
                    view.volume().replication().last().index());
}

const VolumeStatus& best_of(const Views& views) {
  return *std::ranges::max_element(views, {}, [](const auto& one) {
            return rank_of(*one.second);
          })->second;
}

ReplicatedServer join(const VolumeStatus& best, const Views& views) {
  ReplicatedServer server{.volume = VolumeId::parse(best.volume().id()).value_or(VolumeId{}),
                          .shard = ShardId{best.shard()},
                          .records = best.volume().replication().last().index(),
                          .is_stopped = best.volume().replication().settings().is_stopped(),
                          .is_converting = !best.volume().replication().source().empty(),
                          .pid = static_cast<pid_t>(best.pid()),
                          .address = best.address(),
                          .log = best.log(),
                          .ending = best.last_ending(),
                          .trouble = best.trouble()};
  if (best.is_owner()) {
    server.node = NodeId{best.node()};
  } else {
    server.trouble = fmt::format("shard {} has no owner", best.shard());
  }
  for (const auto& [node, heard] : best.copies()) {
    const auto own = views.find(node);
    if (own == views.end()) {
      server.copies.push_back({NodeId{node}, "away"});
      continue;
    }
    const auto& states = own->second->copies();
    const CopyState& state = states.contains(node) ? states.at(node) : heard;
    server.copies.push_back({NodeId{node}, name_of(state.phase()), own->second->folder(),
                             state.trouble(), state.flushed()});
  }
  std::ranges::sort(server.copies, {}, &ReplicatedServer::Copy::node);
  return server;
}

}  // namespace

std::size_t ReplicatedServer::whole_copies() const {
  return std::ranges::count(copies, "whole", &Copy::state);
}

ReplicatedServers join_statuses(const std::vector<VolumeStatus>& statuses) {
  std::map<std::string, Views> volumes;
  for (const VolumeStatus& view : statuses) volumes[view.volume().id()][view.node()] = &view;
  ReplicatedServers servers;
  for (const auto& [id, views] : volumes) {
    const VolumeStatus& best = best_of(views);
    if (best.volume().is_retired()) continue;
    ReplicatedServer joined = join(best, views);
    ReplicatedServer& known = servers[best.volume().replication().settings().name()];
    // A creation that loses the race for a name leaves a second volume until it has retired that.
    if (joined.records >= known.records) known = std::move(joined);
  }
  return servers;
}

ReplicatedServers survey_servers(const Context& context, const std::vector<io::Address>& nodes,
                                 Duration patience) {
  std::optional<ReplicatedServers> servers;
  const volumes::Survey survey(*context.loop, *context.network, nodes, patience,
                               [&](const std::vector<VolumeStatus>& statuses) {
                                 servers = join_statuses(statuses);
                                 context.loop->stop();
                               });
  while (!servers) context.loop->run();
  return *std::move(servers);
}

ReplicatedServers survey_servers(const Context& context) {
  std::vector<io::Address> nodes;
  for (const Part& node : context.site.parts_of(Kind::node)) {
    const std::optional<pid_t> pid = holder_of(node);
    if (!pid || !is_frozen(*pid)) nodes.push_back(node.address);
  }
  return survey_servers(context, nodes, 1s);
}

}  // namespace perdure::site
