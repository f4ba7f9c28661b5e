#include "lab/scenario/layout.h"

#include <fmt/core.h>

#include <algorithm>

namespace perdure::lab {

bool is_server(const std::string& part) {
  return part.starts_with("storage-") || part.starts_with("queue-") || part.starts_with("ledger-");
}

bool is_node(const std::string& part) { return part.starts_with("node-"); }
bool is_etcd(const std::string& part) { return part.starts_with("etcd-"); }
bool is_naming(const std::string& part) { return part.starts_with("names-"); }

Layout spread_parts(const Scale& scale) {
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
  deal("names", std::min(3, scale.machines));
  deal("coordinator", std::min(2, scale.machines));
  deal("storage", scale.servers.storage);
  deal("queue", scale.servers.queue);
  deal("ledger", scale.servers.ledger);
  return layout;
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

std::vector<int> machines_of(const Layout& layout, const Parts& parts) {
  std::vector<int> machines;
  const auto is_wanted = [&](const std::string& part) { return parts.contains(part); };
  for (int index = 0; index < std::ssize(layout); ++index) {
    if (std::ranges::any_of(layout[index].parts, is_wanted)) machines.push_back(index);
  }
  return machines;
}

}  // namespace perdure::lab
