#include "lab/record/run.h"

#include <chrono>
#include <nlohmann/json.hpp>

namespace perdure::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineRecord, name, rack, servers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultRecord, kind, start, end, machines, parts, hosted,
                                   confirmed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LaunchRecord, server, time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UsageSample, time, cpu_s, pss_bytes, servers_cpu_s, lab_cpu_s,
                                   hosts_cpu_s, sleeps, packets, nodes, sent_bytes, disk_writes,
                                   written_bytes, read_bytes, metrics)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ArrivalSample, part, time, connections, segments, bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointSample, asked, answered, ages_s, asleep)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FootprintSample, time, memory_bytes, descriptors, disk_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Span, from, until)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StallRecord, kind, span, machines)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ServerSpan, server, span)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Replicas, members, spares)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlacementRecord, span, replicas)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MaintenanceRecord, kind, span, machines)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostSample, time, counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostRecord, machines, clock_shift, samples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Run, scenario, scale, seed, processes, checkpoint_interval_s,
                                   timeout_s, lease_term_s, rest_s, cpu_burst_ms, deadline_s,
                                   caveats, machines, faults, launches, usage, checkpoints, load,
                                   steady, clock_error, trace_shifts, clock_shift, hosts,
                                   footprints, arrivals, stalls, upgrades, replicated)

namespace {

constexpr int run_version = 7;

}  // namespace

Time real_time() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::nanoseconds(now).count();
}

Path next_server_copy(const Path& folder, const std::string& server) {
  int disk = 0;
  while (std::filesystem::exists(server_copy(folder, server, disk))) ++disk;
  return server_copy(folder, server, disk);
}

Result<> save_run(const Path& folder, const Run& run) {
  nlohmann::json json = run;
  json["version"] = run_version;
  json["names_replicas"] = run.names_replicas;
  json["has_databases"] = run.has_databases;
  json["forbids_false_timeouts"] = run.forbids_false_timeouts;
  if (!run.maintenance.empty()) json["maintenance"] = run.maintenance;
  if (!run.freezes.empty()) json["freezes"] = run.freezes;
  if (!run.deaths.empty()) json["deaths"] = run.deaths;
  if (!run.placements.empty()) json["placements"] = run.placements;
  if (!run.undone.empty()) json["undone"] = run.undone;
  if (!run.stalls_ms.empty()) json["stalls_ms"] = run.stalls_ms;
  if (!run.host_records.empty()) json["host_records"] = run.host_records;
  if (run.resume_from) json["resume_from"] = *run.resume_from;
  if (run.return_from) json["return_from"] = *run.return_from;
  return replace_file(run_file(folder), json.dump() + "\n", 0644);
}

Result<Run> load_run(const Path& folder) {
  const Path file = run_file(folder);
  const auto text = read_file(file);
  if (!text) {
    return fail(text.error().code, "{}. Name a folder that `perdure-lab run --out` has finished.",
                text.error().message);
  }
  try {
    const auto json = nlohmann::json::parse(*text);
    if (json.at("version") != run_version) {
      return fail(ENOTSUP, "{} has version {}: check it with the lab that recorded it",
                  file.string(), json.at("version").dump());
    }
    auto run = json.get<Run>();
    run.names_replicas = json.value("names_replicas", 0U);
    run.has_databases = json.value("has_databases", false);
    run.forbids_false_timeouts = json.value("forbids_false_timeouts", false);
    if (json.contains("maintenance")) json["maintenance"].get_to(run.maintenance);
    if (json.contains("freezes")) json["freezes"].get_to(run.freezes);
    if (json.contains("deaths")) json["deaths"].get_to(run.deaths);
    if (json.contains("placements")) json["placements"].get_to(run.placements);
    if (json.contains("undone")) json["undone"].get_to(run.undone);
    if (json.contains("stalls_ms")) json["stalls_ms"].get_to(run.stalls_ms);
    if (json.contains("host_records")) json["host_records"].get_to(run.host_records);
    if (json.contains("resume_from")) run.resume_from = json["resume_from"].get<Time>();
    if (json.contains("return_from")) run.return_from = json["return_from"].get<Time>();
    return run;
  } catch (const nlohmann::json::exception& problem) {
    return fail(EINVAL, "{} is not a run's record: {}", file.string(), problem.what());
  }
}

}  // namespace perdure::lab
