#include "tests/site_sim/model/floor.h"

#include <cmath>
#include <ranges>
#include <set>

#include "names/bindings.h"
#include "names/replica/replica.h"
#include "serving/volume_shards.h"
#include "sim/loop.h"
#include "site/config/site_file.h"

namespace perdure::site_sim {
namespace {

using site::Kind;

constexpr const char* site_file = "/srv/perdure/site.toml";
/// Far smaller than a real one, since all of it is in memory here.
constexpr std::uint64_t log_file_bytes = 64 << 10;
constexpr std::uint16_t server_host_port = 20000;

site::Site describe(const lab::Layout& layout) {
  std::string text = "version = 1\n";
  for (std::size_t index = 0; index < layout.size(); ++index) {
    const auto& [name, rack, parts] = layout[index];
    text += fmt::format(
        "[[machine]]\nname = '{}'\nrack = '{}'\nhost = '10.0.{}.{}'\nport = 11000\nparts = "
        "['{}']\n",
        name, rack, index / 250, index % 250 + 1, fmt::join(parts, "', '"));
  }
  return site::parse_site(text, site_file).value();
}

/// Every part does so as it starts. It is timed only once here.
Duration time_reading(const site::Site& site, const Hardware& hardware) {
  const std::string text = site::format_site(site);
  return time_code(hardware, [&] { std::ignore = site::parse_site(text, site_file); });
}

struct NamesProgram {
  NamesProgram(Floor::Part& part, testing::ControlData& data, names::Replica::Options options)
      : network(io::accept_trunks(part.loop, part.network)),
        port(network->listen(part.described.address).value()),
        control(part.loop, data),
        replica(part.loop, part.network, *port, control, std::move(options)) {}

  std::unique_ptr<io::Network> network;
  std::unique_ptr<io::Port> port;
  testing::MemoryStore control;
  names::Replica replica;
};

struct CoordinatorProgram {
  CoordinatorProgram(Floor::Part& part, testing::ControlData& data, const site::Site& site)
      : control(part.loop, data),
        coordinator(part.loop, part.network, control,
                    {.roll = {site.node_places(), site.node_addresses()},
                     .shard_count = site.shard_count}) {}

  testing::MemoryStore control;
  coordinator::Coordinator coordinator;
};

}  // namespace

ExitCleanup::ExitCleanup(const lab::Plan& plan, const Fleet& fleet)
    : chance(plan.seed),
      layout(lab::spread_parts(plan.scale)),
      site(describe(layout)),
      volume_layout(serving::volume_layout(site)) {
  std::map<std::string, std::function<bool(VolumeId)>> at_home;
  for (const site::Machine& one : site.machines)
    at_home[one.name] = serving::volumes_at_home(site, one);
  sim::Clock clock;
  const sim::Latency none;
  sim::Loop loop(clock, chance, none);
  testing::MemoryStore store(loop, control);
  for (const Fleet::Server& server : fleet.servers) {
    names::Entry& entry = table[server.name];
    entry.set_name(server.name);
    entry.set_kind(server.name.substr(0, server.name.find('-')));
    const auto& suits = at_home.at(site.find(server.name)->machine->name);
    VolumeId volume{chance.next(), chance.next()};
    while (!suits(volume)) ++volume.low;
    entry.set_volume(volume.bytes());
    entry.set_binding(1);
    entry.mutable_position()->set_incarnation(1);
    entry.mutable_position()->set_nonce(chance.next());
    names::bind(store, entry, [](const Result<names::Entry>&) {});
  }
  for (const site::Part& part : site.parts) {
    if (is_server(part.kind)) table.at(part.name).set_address(part.machine->host + ":1");
  }
  clock.run_for(1s);
}

Floor::Floor(ExitCleanup& remains, const Hardware& hardware, Fleet* fleet)
    : cleanup_(remains), fleet_(fleet) {
  const auto host_count = static_cast<int>(remains.layout.size()) / hardware.machines_per_host;
  while (std::ssize(hosts) < host_count) {
    const double fraction = static_cast<double>(remains.chance.below(1001)) / 1000;
    const double slowness = 2 * std::lerp(1, hardware.spread, fraction) / (1 + hardware.spread);
    hosts.emplace_back(clock, hardware, slowness);
  }
  const std::vector<int> host_of = lab::share_out(remains.layout, host_count).value();
  for (std::size_t machine = 0; machine < host_of.size(); ++machine) {
    directory_.hosts[remains.site.machines[machine].host] = &hosts[host_of[machine]];
  }

  std::map<Host*, std::vector<Part*>> by_host;
  std::map<std::string, Host*> host_of_part;
  std::set<std::string> hosting;
  for (const site::Part& part : remains.site.parts) {
    if (part.kind == Kind::etcd || (fleet == nullptr && part.kind == Kind::names)) continue;
    Host* host = host_of_part[part.name] = directory_.hosts.at(part.machine->host);
    if (fleet != nullptr && is_server(part.kind) && !hosting.insert(part.machine->name).second)
      continue;
    by_host[host].push_back(&parts.emplace_back(*this, part, *host));
  }
  if (fleet != nullptr) {
    for (Fleet::Server& server : fleet->servers) server.host = host_of_part.at(server.name);
  }

  reading_ = time_reading(remains.site, hardware);
  for (Host& host : hosts) {
    // `perdure up` comes first, and brings the program into the cache.
    host.use_disk(cost::program_bytes, [this, &host, own = by_host[&host]] {
      host.compute(cost::start_part + reading_, [this, own] {
        for (Part* part : own) {
          if (fleet_ != nullptr && is_server(part->described.kind)) continue;
          const bool is_names = part->described.kind == Kind::names;
          clock.after(is_names ? part->loop.host.hardware.names_delay : 0s,
                      [=, this] { launch(*part); });
        }
      });
    });
  }
}

Floor::~Floor() {
  for (Host& host : hosts) host.cut_power();
  for (Part& part : parts) part.program.reset();
}

void Floor::launch(Part& part) {
  const bool has_log = part.described.kind == Kind::node && fleet_ != nullptr;
  const std::int64_t processes =
      has_log ? std::ssize(fleet_->handles) / std::ssize(cleanup_.layout) : 0;
  part.loop.host.compute(cost::start_part + reading_, [this, &part, processes] {
    part.loop.host.use_disk(
        cost::sync_bytes + processes * cost::log_bytes_of_process, [this, &part, processes] {
          part.loop.enqueue(processes * cost::read_log_of_process, [this, &part] { start(part); });
        });
  });
}

names::Cached Floor::cached() const {
  names::Cached cached;
  std::ranges::copy(cleanup_.table | std::views::values, std::back_inserter(cached.entries));
  cached.save = [](std::vector<names::Entry> entries) -> Result<> {
    names::Cache cache;
    for (names::Entry& entry : entries) *cache.add_entries() = std::move(entry);
    std::ignore = cache.SerializeAsString();
    return {};
  };
  return cached;
}

void Floor::start(Part& part) {
  const site::Site& site = cleanup_.site;
  const site::Part& self = part.described;
  std::vector<io::Address> names = site.addresses_of(Kind::names);
  if (self.kind == Kind::node) {
    auto node = std::make_shared<Node>(
        part.loop, part.network,
        cleanup_.disks.try_emplace(self.number, cleanup_.chance).first->second, fleet_,
        Node::Options{{NodeId{self.number}, site.node_addresses(), log_file_bytes},
                      site.shard_count,
                      std::move(names),
                      fleet_ != nullptr ? cached() : names::Cached{}});
    part.node = node.get();
    part.loop.weight = weight::loop;
    node->on_first_volume_shard = [this, &self] {
      for (Part& other : parts) {
        if (is_server(other.described.kind) && other.described.machine == self.machine)
          launch(other);
      }
    };
    part.program = std::move(node);
  } else if (self.kind == Kind::coordinator) {
    part.program = std::make_shared<CoordinatorProgram>(part, cleanup_.control, site);
  } else if (self.kind == Kind::names) {
    std::erase(names, self.address);
    part.loop.weight = weight::loop;
    part.program = std::make_shared<NamesProgram>(
        part, cleanup_.control,
        names::Replica::Options{.peers = std::move(names), .cached = cached()});
  } else if (fleet_ == nullptr) {
    const names::Entry& entry = cleanup_.table.at(self.name);
    auto log = std::make_shared<volumes::PositionLog>(
        part.loop, part.network, cleanup_.volume_layout,
        volumes::Start{self.name, VolumeId::parse(entry.volume()).value(), entry.position()},
        volumes::PositionLog::Events{.on_started = [this] { ++first_starts; },
                                     .on_progress = [] {}});
    log->begin();
    part.program = std::move(log);
  } else {
    start_servers(part);
  }
}

void Floor::start_servers(Part& part) {
  const site::Site& site = cleanup_.site;
  const auto& machine = part.described.machine;
  auto host = std::make_shared<ServerHost>(
      part.loop, part.network, io::Address{machine->host, server_host_port},
      Server::Surroundings{site.addresses_of(Kind::names), site.addresses_of(Kind::node),
                           cleanup_.volume_layout});
  for (const site::Part& one : site.parts) {
    if (is_server(one.kind) && one.machine == machine) host->start(cleanup_.table.at(one.name));
  }
  part.loop.weight = weight::loop;
  part.servers = host.get();
  part.program = std::move(host);
}

int Floor::cut_power(const std::string& rack) {
  int processes = 0;
  for (Part& part : parts) {
    if (part.described.machine->rack != rack) continue;
    part.loop.host.cut_power();
    if (part.node != nullptr) processes += part.node->go_down();
  }
  return processes;
}

}  // namespace perdure::site_sim
