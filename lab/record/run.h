#pragma once

// A run's folder holds all that the checker reads:
//
//   run.json                   the Run below, from the fault injector
//   trace/                     what the processes traced, from the Recorder
//   servers/NAME/0, 1, ...     a server's folder as each of its disks ended, the final one last.
//                              A replicated server has only the copy that served last. From a
//                              separate host it is one file, which holds what the checker reads.
//   journals/PROCESS/STREAM    from `perdure journal 'plan-*' --into journals`
//   journals.jsonl             what that command printed
//   logs/PART.log              what each part logged, which explains and proves nothing
//   result.json, plot.svg      written by the checker

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "lab/record/host_record.h"

namespace perdure::lab {

/// Nanoseconds on the recorder's wall clock, which no fault steps.
using Time = std::int64_t;
inline constexpr Time never = std::numeric_limits<Time>::max();
inline constexpr Time millisecond = 1'000'000;
inline constexpr Time second = 1000 * millisecond;

[[nodiscard]] Time real_time();
[[nodiscard]] constexpr Time from_seconds(double seconds) {
  return static_cast<Time>(seconds * second);
}
[[nodiscard]] constexpr double to_seconds(Time time) { return static_cast<double>(time) / second; }

struct MachineRecord {
  std::string name;
  std::string rack;
  /// The servers that site.toml lists on it, such as "queue-3".
  std::vector<std::string> servers;
};

/// One step that did harm. Whatever undoes it sets `end`, so victims that return at different
/// times need a record each.
struct FaultRecord {
  /// The step's word in a workload file, such as "power_cut".
  std::string kind;
  /// Taken just before the first victim is touched.
  Time start = 0;
  /// When it was undone, or `start` for a step that takes no time.
  Time end = never;
  /// Victims that are whole machines, with their processes and pinned servers.
  std::vector<std::string> machines;
  /// Victims that are single parts, such as "ledger-1" or "names-0".
  std::vector<std::string> parts;
  /// The replicated servers that ran on those machines then, or in the same process as one of those
  /// parts, each with its machine.
  std::map<std::string, std::string> hosted;
  /// If a command that the lab did not wait for caused it: when that returned, or `never`.
  Time confirmed = 0;
};

/// A server was started again, after a power cut or a restart.
struct LaunchRecord {
  std::string server;
  Time time = 0;
};

/// What the host has charged so far. The figures use those taken inside Run::steady.
struct UsageSample {
  Time time = 0;
  /// User and system time of all nodes, and of all the processes that they run, but for servers.
  double cpu_s = 0;
  /// Their proportional set sizes added up, or 0 if not measured this time.
  std::uint64_t pss_bytes = 0;
  double servers_cpu_s = 0;
  /// The recorder and the injector, with the commands that they have run.
  double lab_cpu_s = 0;
  /// All that the hosts' cores have done, for anyone.
  double hosts_cpu_s = 0;
  /// Of nodes, their processes and servers.
  std::uint64_t sleeps = 0;
  std::uint64_t nodes = 0;
  /// By the interfaces at which the nodes' machines reach each other.
  std::uint64_t packets = 0;
  std::uint64_t sent_bytes = 0;
  /// At the block devices of those machines.
  std::uint64_t disk_writes = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t read_bytes = 0;
  /// The parts' own metrics of calls, added up by series. No promise is judged by them.
  std::map<std::string, double> metrics;
};

/// What has come in on the connections that a part has accepted and still holds.
struct ArrivalSample {
  std::string part;
  Time time = 0;
  std::uint64_t connections = 0;
  std::uint64_t segments = 0;
  std::uint64_t bytes = 0;
};

/// A shorter run cannot tell growth from warming up.
inline constexpr double footprint_run_min_s = 300;

/// What the runtime's own parts take on one machine. The servers' folders are left out, since they
/// hold the workload's data and the audit tables.
struct FootprintSample {
  /// When it was due, which is the same on every machine.
  Time time = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t descriptors = 0;
  std::uint64_t disk_bytes = 0;
};

/// One `perdure ps --json`. These are the runtime's claims, which P3 tests.
struct CheckpointSample {
  /// Just before the command, and just after it.
  Time asked = 0;
  Time answered = 0;
  /// By process index. Negative for one that is not running or has no checkpoint yet.
  std::vector<double> ages_s;
  /// How many had given up their pages.
  int asleep = 0;
};

struct Span {
  Time from = 0;
  Time until = never;
};

/// A host stood still, by a probe that Perdure has no part in. It explains, and excuses nothing.
struct StallRecord {
  /// "cpu", "network" or "disk".
  std::string kind;
  Span span;
  std::vector<std::string> machines;
};

struct ServerSpan {
  std::string server;
  Span span;
};

/// The nodes of a replicated server's volume shard, such as "node-3".
struct Replicas {
  std::set<std::string> members;
  std::set<std::string> spares;
  bool operator==(const Replicas&) const = default;
};

/// Every sample in `span` gave these replicas. It is the runtime's claim, so it can only take an
/// excuse away.
struct PlacementRecord {
  Span span;
  Replicas replicas;
};

/// One step of planned work. It is no fault, and excuses nothing.
struct MaintenanceRecord {
  /// The step's word in a workload file, such as "drain".
  std::string kind;
  Span span;
  std::vector<std::string> machines;
};

struct Run {
  std::string scenario;
  std::string scale;
  std::uint64_t seed = 0;
  std::uint32_t processes = 0;
  std::size_t names_replicas = 0;
  /// Ledgers and queues kept their data in database servers.
  bool has_databases = false;
  /// The other servers are pinned.
  std::set<std::string> replicated;
  bool forbids_false_timeouts = false;
  double checkpoint_interval_s = 5;
  double timeout_s = 2;
  double lease_term_s = 12;
  /// From a step that is `resting` until the planner is due to work again.
  double rest_s = 0;
  double cpu_burst_ms = 2;
  /// How long P9 and P10 allow after the last fault's end. Fixed before the run.
  double deadline_s = 30;
  /// The most by which the clocks of two machines differ. It is 0 on one host.
  Time clock_error = 0;
  /// What to add to the times in trace/N.bin, for those that another machine recorded.
  std::map<std::string, Time> trace_shifts;
  /// What to add to this record's own times. Only a record that is yet to be merged has one.
  Time clock_shift = 0;
  /// How true to life a run on separate hosts was, by the worst of them. Copied to the result.
  std::map<std::string, double> hosts;
  /// What this run could not do as it should, such as a true power cut. Copied to the result.
  std::vector<std::string> caveats;

  std::vector<MachineRecord> machines;
  /// Not the last power cut, which follows the drain and only makes the final data.
  std::vector<FaultRecord> faults;
  std::vector<LaunchRecord> launches;
  /// The lab's `slow_cpu`, or a pause of the lab's whole host, kept a server stopped for so long
  /// that its running time stood still. They excuse only as much of a lease's length.
  std::vector<ServerSpan> freezes;
  /// Of replicated servers, from the kill to the exit. A stalled disk can put that off, and until
  /// then even its node sees only silence.
  std::vector<ServerSpan> deaths;
  std::vector<UsageSample> usage;
  std::vector<CheckpointSample> checkpoints;
  /// For each replicated server, in order.
  std::map<std::string, std::vector<PlacementRecord>> placements;
  /// A machine gives one only while all its parts are running.
  std::vector<FootprintSample> footprints;
  /// Of names and servers, just after a restart of the whole site.
  std::vector<ArrivalSample> arrivals;
  /// Only separate hosts watch for them.
  std::vector<StallRecord> stalls;
  /// One host's are in order.
  std::vector<HostRecord> host_records;

  /// If there were noisy neighbours: the longest system call of each quiet one.
  std::vector<double> stalls_ms;

  /// Each `perdure upgrade` of all the processes. It is no fault, and excuses nothing.
  std::vector<Span> upgrades;
  /// The servers that one of these restarts are among the faults as well.
  std::vector<MaintenanceRecord> maintenance;
  /// From a backup's cut until the site was destroyed. What was traced or sampled then is left out.
  std::vector<Span> undone;

  /// From when every process had started until they were told to drain.
  Span load;
  /// Warm and free of faults: throughput, latency, CPU, memory and checkpoint age come from it.
  Span steady;
  /// When the clock of the time to resume starts. Its last condition needs 30 s of load after the
  /// site has settled.
  std::optional<Time> resume_from;
  /// When a lost rack's power returned.
  std::optional<Time> return_from;
};

Result<> save_run(const Path& folder, const Run& run);
Result<Run> load_run(const Path& folder);

inline Path run_file(const Path& folder) { return folder / "run.json"; }
inline Path trace_folder(const Path& folder) { return folder / "trace"; }
inline Path journals_folder(const Path& folder) { return folder / "journals"; }
inline Path journals_index(const Path& folder) { return folder / "journals.jsonl"; }

/// Where to copy a server's whole folder: before each wipe or swap of its disk, and after the last
/// power cut. `disk` counts that server's copies from 0.
inline Path server_copy(const Path& folder, const std::string& server, int disk) {
  return folder / "servers" / server / std::to_string(disk);
}

/// The first of those that does not exist yet.
Path next_server_copy(const Path& folder, const std::string& server);

}  // namespace perdure::lab
