#include "serving/volume_shards.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <set>
#include <sstream>

#include "serving/served_folder.h"
#include "site/config/site_watch.h"

namespace perdure::serving {
namespace {

using ShardsAtHome = std::map<std::string, std::set<ShardId>>;

/// By machine, the volume shards that a new site places there.
ShardsAtHome shards_at_home(const volumes::Layout& layout, const site::Site& site) {
  std::map<NodeId, std::string> machines;
  for (const coordinator::NodePlace& place : site.node_places()) machines[place.id] = place.machine;
  ShardsAtHome shards;
  for (std::uint64_t number = 0; number < layout.count; ++number) {
    const ShardId shard{layout.first_shard + number};
    shards[machines.at(layout.homes[layout.first_home_of(shard)].first)].insert(shard);
  }
  return shards;
}

std::function<bool(VolumeId)> volumes_at_home(const std::shared_ptr<const volumes::Layout>& layout,
                                              const site::Site& site,
                                              const site::Machine& machine) {
  return [layout, shards = shards_at_home(*layout, site)[machine.name]](VolumeId volume) {
    return shards.empty() || shards.contains(layout->shard_of(volume));
  };
}

/// The file lists the members' numbers. It only saves a search, so it is not synced.
void remember_members_in(const Path& file, volumes::Layout& layout) {
  std::istringstream text(read_file(file).value_or(""));
  for (std::uint64_t number = 0; text >> number;) {
    const auto home =
        std::ranges::find(layout.homes, NodeId{number}, [](const auto& one) { return one.first; });
    if (home != layout.homes.end()) layout.last_members.insert(*home);
  }
  layout.on_members = [file](const std::map<NodeId, io::Address>& members) {
    std::string numbers;
    for (const auto& [node, address] : members) numbers += fmt::format("{}\n", node.value());
    const Result<Fd> opened = open_file(file, O_WRONLY | O_CREAT | O_TRUNC);
    if (opened) std::ignore = write_all(opened->get(), numbers);
  };
}

void watch_for_copy(const Path& folder, volumes::Start& start,
                    volumes::PositionLog::Events& events) {
  start.is_copy = is_unserved_copy(folder, start.volume).value_or(true);
  events.on_started = [folder, volume = start.volume, next = std::move(events.on_started)] {
    // A server must start on a full disk.
    if (const Result<> noted = note_served(folder, volume); !noted)
      spdlog::warn("{}", noted.error().message);
    next();
  };
}

}  // namespace

std::shared_ptr<const volumes::Layout> volume_layout(const site::Site& site) {
  volumes::Layout layout = volumes::Layout::after(site.shard_count);
  const std::map<NodeId, io::Address> addresses = site.node_addresses();
  for (const NodeId node : coordinator::homes_in_turn(site.node_places())) {
    layout.homes.emplace_back(node, addresses.at(node));
  }
  return std::make_shared<const volumes::Layout>(std::move(layout));
}

std::function<bool(VolumeId)> volumes_at_home(const site::Site& site,
                                              const site::Machine& machine) {
  return volumes_at_home(volume_layout(site), site, machine);
}

ShardId deal_volume_shard(const site::Site& site, const site::Part& server) {
  const auto layout = volume_layout(site);
  ShardsAtHome at_home = shards_at_home(*layout, site);
  std::vector<const site::Part*> servers;
  for (const site::Part& part : site.parts) {
    if (part.name == server.name) {
      servers.push_back(&server);
    } else if (site::is_server(part.kind) && part.kind != site::Kind::proxy) {
      servers.push_back(&part);
    }
  }
  if (site.find(server.name) == nullptr) servers.push_back(&server);
  const std::size_t share = (servers.size() + layout->count - 1) / layout->count;

  std::map<ShardId, std::size_t> counts;
  for (std::uint64_t number = 0; number < layout->count; ++number) {
    counts[ShardId{layout->first_shard + number}] = 0;
  }
  const auto count_of = [&](ShardId shard) { return counts.at(shard); };
  std::vector<const site::Part*> rest;
  for (const site::Part* one : servers) {
    const std::set<ShardId>& own = at_home[one->machine->name];
    const auto emptiest = std::ranges::min_element(own, {}, count_of);
    if (emptiest == own.end() || count_of(*emptiest) == share) {
      rest.push_back(one);
      continue;
    }
    if (one == &server) return *emptiest;
    ++counts[*emptiest];
  }
  for (auto one = rest.begin();; ++one) {
    const ShardId emptiest = std::ranges::min(std::views::keys(counts), {}, count_of);
    if (*one == &server) return emptiest;
    ++counts[emptiest];
  }
}

void use_volume_shards(const site::Context& context, const site::Part& part,
                       kit::ServerOptions& options) {
  const auto layout = std::make_shared<volumes::Layout>(*volume_layout(context.site));
  remember_members_in(part.dir() / "shard-members", *layout);
  options.open_position_log = [&context, &part, layout](volumes::Start start,
                                                        volumes::PositionLog::Events events) {
    const auto own = std::make_shared<volumes::Layout>(*layout);
    own->new_homes = [file = site::SiteWatch(context.site.file)]() mutable {
      const std::optional<site::Site> site = file.look();
      return site ? volume_layout(*site)->homes : volumes::Layout::Homes();
    };
    if (part.database.empty()) watch_for_copy(part.dir(), start, events);
    return std::make_unique<volumes::PositionLog>(*context.loop, *context.network, own,
                                                  std::move(start), std::move(events));
  };
  options.suits_volume = volumes_at_home(layout, context.site, *part.machine);
}

}  // namespace perdure::serving
