#include "health/copies.h"

#include <fmt/format.h>

#include <algorithm>

namespace perdure::health {
namespace {

void judge_losses(const site::ReplicatedServers& servers, Problems& problems) {
  std::vector<Problem::Cause> causes;
  for (const auto& [name, server] : servers) {
    const auto copy = std::ranges::find_if(server.copies, [](const auto& one) {
      return one.state == "whole" && !one.trouble.empty();
    });
    if (copy != server.copies.end()) causes.push_back({name, copy->trouble});
  }
  if (causes.empty()) return;
  problems.push_back({"blocks-lost", false, "Some files are damaged in every copy",
                      std::move(causes), "Remove them, or write them again from a backup."});
}

}  // namespace

void judge_copies(const site::ReplicatedServers& servers, Problems& problems) {
  judge_losses(servers, problems);
  std::vector<Problem::Cause> causes;
  for (const auto& [name, server] : servers) {
    if (server.is_converting) continue;
    std::vector<std::string> lacks;
    for (const auto& [node, state, folder, trouble, records] : server.copies) {
      if (state != "seeding" && state != "failed") continue;
      lacks.push_back(fmt::format("the copy on node-{} is {}{}", node.value(), state,
                                  trouble.empty() ? "" : fmt::format(" ({})", trouble)));
    }
    if (!lacks.empty()) causes.push_back({name, fmt::to_string(fmt::join(lacks, "; "))});
  }
  if (causes.empty()) return;
  std::string headline =
      fmt::format("{} server{} short of a copy", causes.size(), causes.size() == 1 ? "" : "s");
  problems.push_back({"copies-short", false, std::move(headline), std::move(causes),
                      "The others refill it. Stop no other node until that is done."});
}

void report(const site::ReplicatedServers& servers, metrics::Page& page) {
  std::vector<std::pair<std::string, double>> copies;
  std::vector<std::pair<std::string, double>> whole;
  std::vector<std::pair<std::string, double>> nodes;
  for (const auto& [name, server] : servers) {
    copies.emplace_back(name, server.copies.size());
    whole.emplace_back(name, server.whole_copies());
    if (server.node && server.serves()) nodes.emplace_back(name, server.node->value());
  }
  page.gauges("perdure_server_copies", "The copies that a replicated server should have.", "server",
              copies);
  page.gauges("perdure_server_copies_whole", "Those that could serve now.", "server", whole);
  page.gauges("perdure_server_node", "The number of the node on which it serves.", "server", nodes);
}

}  // namespace perdure::health
