#include "lab/scenario/caretaker.h"

#include <mutex>
#include <nlohmann/json.hpp>

#include "lab/plan/parse.h"
#include "lab/rig/parallel.h"

namespace perdure::lab {

Result<Time> Caretaker::perform(const Cue& cue) {
  const Victims machines = machines_of(layout_, cue.victims);
  MaintenanceRecord record{.kind = std::string(name_of(cue.action)), .span = {real_time()}};
  if (machines.empty()) return record.span.from;
  for (const int machine : machines) record.machines.push_back(layout_[machine].name);
  TRY(carry_out(cue.action, machines));
  record.span.until = real_time();
  return run_.maintenance.emplace_back(std::move(record)).span.until;
}

Result<> Caretaker::carry_out(Action action, const Victims& machines) {
  if (action == Action::replace_binary) return replace_binary(machines);
  if (action != Action::rotate_key) return run_on_nodes(std::string(name_of(action)), machines);
  for (const char* step : {"add", "use", "retire"}) {
    TRY(run_command(console_.perdure({"key", step}), {}, command_limit));
  }
  return {};
}

Result<> Caretaker::run_on_nodes(const std::string& verb, const Victims& machines) const {
  std::vector<std::string> words{verb};
  for (const int machine : machines) {
    std::ranges::copy_if(layout_[machine].parts, std::back_inserter(words), is_node);
  }
  if (words.size() > 1) TRY(run_command(console_.perdure(words), {}, command_limit));
  return {};
}

Result<> Caretaker::replace_binary(const Victims& machines) {
  TRY(console_.install(next_perdure_));
  std::map<std::string, Victims> racks;
  for (const int machine : machines) racks[layout_[machine].rack].push_back(machine);
  for (const auto& [name, rack] : racks) {
    TRY(run_on_nodes("drain", rack));
    TRY(restart(rack));
    TRY(console_.await_servers(command_limit));
    TRY(run_on_nodes("undrain", rack));
  }
  return check_versions(machines);
}

/// The checker must know when each server was down, since its leases' clock stood still.
Result<> Caretaker::restart(const Victims& machines) {
  std::mutex record;
  return in_parallel(machines, [&](int machine) -> Result<> {
    const Time began = real_time();
    TRY(site_.stop(machine));
    const Time launched = real_time();
    TRY(site_.start(layout_[machine].parts));

    const Parts servers = those_of(site_.without_replicated(layout_[machine].parts), is_server);
    if (servers.empty()) return {};
    const std::scoped_lock lock(record);
    run_.faults.push_back({.kind = std::string(name_of(Action::restart_servers)),
                           .start = began,
                           .end = launched,
                           .parts = {servers.begin(), servers.end()}});
    for (const std::string& server : servers) run_.launches.push_back({server, launched});
    return {};
  });
}

Result<> Caretaker::check_versions(const Victims& machines) const {
  using nlohmann::json;
  const std::string wanted = TRY(run_command({{next_perdure_, "--version"}}));
  const json status =
      json::parse(TRY(run_command(console_.perdure({"status", "--json"}))), nullptr, false);
  if (!status.contains("parts")) return fail(EBADMSG, "cannot read the site's status");
  for (const json& part : status["parts"]) {
    const std::string name = part.value("name", "");
    const auto has_it = [&](int machine) { return layout_[machine].parts.contains(name); };
    const json version = part.value("version", json());
    if (std::ranges::none_of(machines, has_it) ||
        (version.is_string() && wanted.ends_with(" " + version.get<std::string>() + "\n"))) {
      continue;
    }
    return fail(EPROTO, "{} has version {} after its restart", name, version.dump());
  }
  return {};
}

}  // namespace perdure::lab
