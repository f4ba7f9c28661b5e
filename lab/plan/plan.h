#pragma once

// A workload file as plain data. workloads/fenwick.toml documents each key, and the defaults here
// are its values. This header needs no library, so that the workload's program can include it.

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace perdure::lab {

/// Lognormal and clipped at `cap`. `{ fixed = N }` is a median and cap of N with no spread.
struct Distribution {
  double median = 0;
  double sigma = 0;
  double cap = 0;
  bool operator==(const Distribution&) const = default;
};

/// A count for each kind of server.
struct PerKind {
  int storage = 0;
  int queue = 0;
  int ledger = 0;
  bool operator==(const PerKind&) const = default;
};

/// The size of a site. Its servers are named storage-0, queue-0, ledger-0 and so on.
struct Scale {
  int racks = 0;
  int machines = 0;
  int processes = 0;
  PerKind servers;
  bool operator==(const Scale&) const = default;
};

struct ProcessPlan {
  double checkpoint_interval_s = 5;
  PerKind handles{.storage = 10, .queue = 6, .ledger = 4};
  double reopen_share = 0.01;
  Distribution heap_kib{.median = 4096, .sigma = 0.8, .cap = 65536};
  double heap_compressibility = 2.0;
  double working_set_share = 0.25;
  double dirty_kib_per_s = 51;
  double cpu_share = 0.002;
  double cpu_burst_ms = 2;
  double journal_writes_per_s = 0.5;
  Distribution journal_write_bytes{.median = 256, .sigma = 0, .cap = 256};
  /// Of the processes: those with a second thread, and those that run under Python.
  double threaded_share = 0;
  double python_share = 0;
  /// Unless it is 0, every process routes this many stops with OR-Tools, again and again. It draws
  /// them from the places of a matrix that all share.
  int solver_stops = 0;
  int matrix_places = 4096;
  /// This share of the processes work for `work_s`, then do nothing at all for `rest_s`, and so on.
  double idle_share = 0;
  double work_s = 5;
  double rest_s = 35;
  /// They are run with `--parallel`, to put that under the lab's faults. It is off because the
  /// reference load only loses by it, with a p50 of 32 ms for 3.7. Set it to test that mode. See
  /// journal/parallel-runs.md.
  bool parallel = false;
  bool operator==(const ProcessPlan&) const = default;
};

/// Relative weights of the kinds of call. Their sum is above zero.
struct Mix {
  double read = 35;
  double append = 20;
  double overwrite = 8;
  double create = 2;
  double enqueue = 10;
  double dequeue = 10;
  double transfer = 10;
  double lease = 5;
  bool operator==(const Mix&) const = default;
};

struct CallPlan {
  double per_process_per_s = 5;
  int max_outstanding = 4;
  Mix mix;
  Distribution payload_bytes{.median = 512, .sigma = 1.2, .cap = 65536};
  double blocking_dequeue_share = 0.5;
  double blocking_dequeue_wait_s = 0.9;
  double timeout_s = 2;
  double server_zipf = 0.5;
  double object_zipf = 0.99;
  int objects_per_server = 200;
  double max_server_calls_per_s = 2000;
  bool operator==(const CallPlan&) const = default;
};

struct LeasePlan {
  double term_s = 12;
  double renew_every_s = 4;
  bool operator==(const LeasePlan&) const = default;
};

enum class Action : std::uint8_t {
  power_cut,
  power_on,
  pause,
  unpause,
  cut_off,
  reconnect,
  wipe_disk,
  restore_old_disk,
  restart_servers,
  step_clock,
  stop_servers,
  start_servers,
  swap_addresses,
  back_up_disk,
  fill_disk,
  fail_syncs,
  mend_disk,
  corrupt_blobs,
  corrupt_logs,
  restart_databases,
  upgrade,
  drain,
  undrain,
  rotate_key,
  replace_binary,
  slow_disk,
  stall_disk,
  slow_cpu,
  slow_link,
  lossy_link,
  cut_between,
  restore_speed,
  restore_backup,
  rebind_servers,
};

/// The actions that leave a machine working, but below par, until restore_speed.
inline constexpr std::array slowdowns{Action::slow_disk, Action::stall_disk, Action::slow_cpu,
                                      Action::slow_link, Action::lossy_link, Action::cut_between};

/// Whether the action is an operator's planned work on the site itself, and no fault.
[[nodiscard]] constexpr bool is_maintenance(Action action) {
  return action == Action::drain || action == Action::undrain || action == Action::rotate_key ||
         action == Action::replace_binary;
}

/// Whether the action strikes single processes, and leaves their machines alone.
[[nodiscard]] constexpr bool strikes_processes(Action action) {
  return action == Action::restart_servers || action == Action::stop_servers ||
         action == Action::start_servers || action == Action::swap_addresses ||
         action == Action::restart_databases || action == Action::rebind_servers;
}

/// The unit that a step picks. `naming` is a names replica.
enum class Target : std::uint8_t { site, rack, machine, servers, naming, etcd, nodes };

/// At a power_on, this share of the servers starts late, each by a uniform draw up to `up_to_s`.
struct LateServers {
  double share = 0;
  double up_to_s = 0;
  bool operator==(const LateServers&) const = default;
};

/// How bad a slowdown is. Each reads only its own.
struct Severity {
  double mib_per_s = 10;
  double delay_ms = 10;
  double speed = 0.2;
  double mbit_per_s = 20;
  double loss = 0.05;
  bool operator==(const Severity&) const = default;
};

struct Step {
  /// Seconds after the end of the warm-up.
  double at_s = 0;
  Action action = Action::power_cut;
  Target what = Target::site;
  /// At most one of these is set. With neither, the step takes every candidate.
  std::optional<double> share;
  std::optional<int> count;
  LateServers late_servers;
  /// It picks only among the victims of the step before.
  bool same = false;
  /// It picks the rack of the etcd leader, the elected coordinator and a names replica.
  bool leaders = false;
  Severity severity;
  bool operator==(const Step&) const = default;
};

/// Other scenarios, drawn at random and played one after the other.
struct RandomMix {
  std::vector<std::string> of;
  /// No more are drawn after this long.
  double for_s = 0;
  bool operator==(const RandomMix&) const = default;
};

struct Scenario {
  double warm_s = 30;
  /// The least time under load after the warm-up.
  double measure_s = 0;
  /// Unless it is 0, noisy neighbours with heaps and files of this size run in the steady span.
  int noise_mib = 0;
  /// The run fails if it has any. It suits machines that are not overloaded.
  bool forbids_false_timeouts = false;
  /// In order of time.
  std::vector<Step> steps;
  /// Follows the steps. In a Plan it has been drawn, and added to them.
  RandomMix mix;
  bool operator==(const Scenario&) const = default;
};

struct Workload {
  std::uint64_t seed = 20270104;
  std::map<std::string, Scale, std::less<>> scales;
  ProcessPlan process;
  CallPlan calls;
  LeasePlan leases;
  std::map<std::string, Scenario, std::less<>> scenarios;
  bool operator==(const Workload&) const = default;
};

/// One run: a workload at one of its scales, under one of its scenarios.
struct Plan {
  std::uint64_t seed = 0;
  std::string scale_name;
  Scale scale;
  ProcessPlan process;
  CallPlan calls;
  LeasePlan leases;
  std::string scenario_name;
  Scenario scenario;
  /// Each ledger has a PostgreSQL, and each queue server a Redis, on its own machine.
  bool databases = false;
  /// Every server stays on one machine, where by default it would be replicated.
  bool pinned = false;
  /// What replace_binary installs. If it is empty, a fresh copy of the same program.
  std::string next_perdure;
  /// A folder whose bin/python3 has OR-Tools.
  std::string solvers;
  bool operator==(const Plan&) const = default;
};

}  // namespace perdure::lab
