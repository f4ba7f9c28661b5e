#include "cli/replicated/listing.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/output.h"

namespace perdure::cli {
namespace {

using Json = nlohmann::ordered_json;

std::string name_of(NodeId node) { return fmt::format("node-{}", node.value()); }

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

}  // namespace

Json json_of(const site::ReplicatedServer& server) {
  Json copies = Json::array();
  for (const auto& [node, state, folder, trouble, records] : server.copies) {
    copies.push_back({{"node", name_of(node)},
                      {"state", state},
                      {"records", records},
                      {"dir", or_null(folder)},
                      {"trouble", or_null(trouble)}});
  }
  return {{"node", server.node ? Json(name_of(*server.node)) : Json()},
          {"shard", server.copies.empty() ? Json() : Json(server.shard.value())},
          {"records", server.records},
          {"log", or_null(server.log)},
          {"trouble", or_null(server.trouble)},
          {"copies", std::move(copies)}};
}

void print_copies(const site::Status& status) {
  // No row begins with a part's name, since scripts find a part's row by that.
  std::vector<Row> rows{{"SHARD", "SERVER", "RUNS ON", "COPIES"}};
  for (const site::PartStatus& one : status.parts) {
    if (!one.replicated || one.replicated->copies.empty()) continue;
    const site::ReplicatedServer& server = *one.replicated;
    std::vector<std::string> copies;
    for (const site::ReplicatedServer::Copy& copy : server.copies) {
      copies.push_back(name_of(copy.node));
      if (copy.state != "whole") copies.back() += fmt::format(" ({})", copy.state);
    }
    rows.push_back({std::to_string(server.shard.value()), one.part.name,
                    server.node && !server.is_stopped ? name_of(*server.node) : "-",
                    fmt::to_string(fmt::join(copies, ", "))});
  }
  if (rows.size() == 1) return;
  fmt::print("\n");
  print_table(rows);
}

}  // namespace perdure::cli
