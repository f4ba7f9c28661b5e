#include "serving/volume_shards.h"

#include <fcntl.h>

#include <set>
#include <sstream>

#include "site/config/site_watch.h"

namespace perdure::serving {
namespace {

std::function<bool(VolumeId)> volumes_at_home(const std::shared_ptr<const volumes::Layout>& layout,
                                              const site::Site& site,
                                              const site::Machine& machine) {
  std::set<NodeId> nodes;
  for (const coordinator::NodePlace& place : site.node_places()) {
    if (place.machine == machine.name) nodes.insert(place.id);
  }
  std::set<ShardId> shards;
  for (std::uint64_t number = 0; number < layout->count; ++number) {
    const ShardId shard{layout->first_shard + number};
    if (nodes.contains(layout->homes[layout->first_home_of(shard)].first)) shards.insert(shard);
  }
  return [layout, shards = std::move(shards)](VolumeId volume) {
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

void use_volume_shards(const site::Context& context, const site::Part& part,
                       kit::ServerOptions& options) {
  const auto layout = std::make_shared<volumes::Layout>(*volume_layout(context.site));
  remember_members_in(part.dir() / "shard-members", *layout);
  options.open_position_log = [&context, layout](volumes::Start start,
                                                 volumes::PositionLog::Events events) {
    const auto own = std::make_shared<volumes::Layout>(*layout);
    own->new_homes = [file = site::SiteWatch(context.site.file)]() mutable {
      const std::optional<site::Site> site = file.look();
      return site ? volume_layout(*site)->homes : volumes::Layout::Homes();
    };
    return std::make_unique<volumes::PositionLog>(*context.loop, *context.network, own,
                                                  std::move(start), std::move(events));
  };
  options.suits_volume = volumes_at_home(layout, context.site, *part.machine);
}

}  // namespace perdure::serving
