#include "lab/scenario/layout.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numeric>

namespace perdure::lab {
namespace {

constexpr int servers_per_names_replica = 250;
constexpr int replication_racks_min = 3;

}  // namespace

bool is_server(const std::string& part) {
  return part.starts_with("storage-") || may_have_database(part);
}

bool may_have_database(const std::string& part) {
  return part.starts_with("queue-") || part.starts_with("ledger-");
}

bool is_node(const std::string& part) { return part.starts_with("node-"); }
bool is_etcd(const std::string& part) { return part.starts_with("etcd-"); }
bool is_naming(const std::string& part) { return part.starts_with("names-"); }
bool is_coordinator(const std::string& part) { return part.starts_with("coordinator-"); }

Layout spread_parts(const Scale& scale, bool leaders_together) {
  Layout layout;
  for (int index = 0; index < scale.machines; ++index) {
    layout.push_back({.name = fmt::format("machine-{}", index),
                      .rack = fmt::format("rack-{}", index % scale.racks)});
  }
  // Machines that follow each other are in different racks, so dealing in turn spreads over both.
  std::size_t next = 0;
  const auto deal = [&](std::string_view kind, int count) {
    for (int number = 0; number < count; ++number) {
      layout[next++ % layout.size()].parts.insert(fmt::format("{}-{}", kind, number));
    }
  };
  deal("node", scale.machines);
  deal("etcd", scale.racks >= 5 ? 5 : (scale.machines >= 3 ? 3 : 1));
  if (leaders_together) next = 0;
  const auto [storage, queue, ledger] = scale.servers;
  const int replicas = std::clamp((storage + queue + ledger) / servers_per_names_replica, 3, 15);
  deal("names", std::min(replicas, scale.machines));
  if (leaders_together) next = 0;
  deal("coordinator", std::min(2, scale.machines));
  deal("storage", scale.servers.storage);
  deal("queue", scale.servers.queue);
  deal("ledger", scale.servers.ledger);
  return layout;
}

Result<std::vector<int>> share_out(const Layout& layout, int hosts) {
  std::vector<int> host_of(layout.size());
  std::iota(host_of.begin(), host_of.end(), 0);
  if (hosts == std::ssize(layout)) return host_of;

  std::map<std::string, int> racks;
  for (const MachineLayout& machine : layout) racks.emplace(machine.rack, racks.size());
  const int rack_count = static_cast<int>(racks.size());
  std::vector<int> next(rack_count);
  std::iota(next.begin(), next.end(), 0);
  for (std::size_t machine = 0; machine < layout.size(); ++machine) {
    const int rack = racks[layout[machine].rack];
    host_of[machine] = next[rack] < hosts ? next[rack] : rack;
    next[rack] = host_of[machine] + rack_count;
  }
  if (std::ssize(std::set(host_of.begin(), host_of.end())) == hosts && hosts >= rack_count) {
    return host_of;
  }
  return fail(EINVAL, "{} machines in {} racks cannot be shared out among {} hosts", layout.size(),
              rack_count, hosts);
}

Layout set_apart(Layout layout, const Parts& parts) {
  const std::size_t homes = layout.size();
  for (const std::string& part : parts) {
    for (std::size_t home = 0; home < homes; ++home) {
      if (layout[home].parts.erase(part) == 0) continue;
      layout.push_back({.name = fmt::format("{}-{}", layout[home].name, part),
                        .rack = layout[home].rack,
                        .parts = {part}});
    }
  }
  return layout;
}

Parts all_parts(const Layout& layout) {
  Parts parts;
  for (const MachineLayout& machine : layout)
    parts.insert(machine.parts.begin(), machine.parts.end());
  return parts;
}

Parts replicated_servers(const Plan& plan, const Layout& layout) {
  const int racks = std::min(plan.scale.racks, plan.scale.machines);
  if (plan.pinned || racks < replication_racks_min) return {};
  return those_of(all_parts(layout), [&](const std::string& part) {
    return is_server(part) && !(plan.databases && may_have_database(part));
  });
}

std::vector<int> machines_of(const Layout& layout, const Parts& parts) {
  std::vector<int> machines;
  const auto is_wanted = [&](const std::string& part) { return parts.contains(part); };
  for (int index = 0; index < std::ssize(layout); ++index) {
    if (std::ranges::any_of(layout[index].parts, is_wanted)) machines.push_back(index);
  }
  return machines;
}

}  // namespace perdure::lab
