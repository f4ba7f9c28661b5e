#include "lab/plan/parse.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "lab/plan/mix.h"
#include "lab/plan/section.h"

namespace perdure::lab {
namespace {

constexpr std::string_view reference_text =
#include "lab/plan/reference.inc"
    ;

constexpr auto action_names = std::to_array<std::string_view>(
    {"power_cut",       "power_on",      "pause",        "unpause",
     "cut_off",         "reconnect",     "wipe_disk",    "restore_old_disk",
     "restart_servers", "step_clock",    "stop_servers", "start_servers",
     "swap_addresses",  "back_up_disk",  "fill_disk",    "fail_syncs",
     "mend_disk",       "corrupt_blobs", "corrupt_logs", "restart_databases",
     "upgrade",         "drain",         "undrain",      "rotate_key",
     "replace_binary",  "slow_disk",     "stall_disk",   "slow_cpu",
     "slow_link",       "lossy_link",    "cut_between",  "restore_speed",
     "restore_backup",  "rebind_servers"});
constexpr auto target_names = std::to_array<std::string_view>(
    {"site", "rack", "machine", "servers", "naming", "etcd", "nodes"});

constexpr std::size_t file_bytes_max = 1 << 20;
constexpr Range share{0, 1};
constexpr Range seconds{0, 604'800};
constexpr Range period{0.001, 86'400};
constexpr Range rate{0, 1e6};
constexpr Range skew{0, 10};
constexpr Range message_bytes{1, 1 << 20};

/// A table that extends the reference workload has no values to fall back on.
void require(Section& section, std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (!section.has(key)) section.complain(key, "is missing, and has no default here");
  }
}

void read_distribution(Section& parent, std::string_view key, Range range, Distribution& value) {
  parent.table(key, [&](Section& section) {
    if (section.has("fixed")) {
      section.number("fixed", range, value.median);
      value = {.median = value.median, .sigma = 0, .cap = value.median};
      return;
    }
    if (value.sigma == 0) require(section, {"median", "sigma", "cap"});
    section.number("median", range, value.median);
    section.number("sigma", skew, value.sigma);
    section.number("cap", range, value.cap);
    if (value.cap < value.median) section.complain("cap", "must not be below the median");
  });
}

void read_per_kind(Section& parent, std::string_view key, Range range, PerKind& value) {
  parent.table(key, [&](Section& section) {
    section.number("storage", range, value.storage);
    section.number("queue", range, value.queue);
    section.number("ledger", range, value.ledger);
  });
}

void read_scale(Section& section, Scale& scale) {
  if (scale == Scale{}) require(section, {"racks", "machines", "processes", "servers"});
  section.number("racks", {1, 1000}, scale.racks);
  section.number("machines", {1, 10'000}, scale.machines);
  section.number("processes", {1, 1e6}, scale.processes);
  read_per_kind(section, "servers", {0, 20'000}, scale.servers);
  if (scale.racks > scale.machines) section.complain("racks", "must not exceed the machines");
}

void read_process(Section& section, ProcessPlan& process) {
  section.number("checkpoint_interval_s", {0.01, 86'400}, process.checkpoint_interval_s);
  read_per_kind(section, "handles", {0, 300}, process.handles);
  section.number("reopen_share", share, process.reopen_share);
  read_distribution(section, "heap_kib", {4, 1 << 24}, process.heap_kib);
  section.number("heap_compressibility", {1, 1000}, process.heap_compressibility);
  section.number("working_set_share", share, process.working_set_share);
  section.number("dirty_kib_per_s", {0, 1e7}, process.dirty_kib_per_s);
  section.number("cpu_share", share, process.cpu_share);
  section.number("cpu_burst_ms", {0.001, 60'000}, process.cpu_burst_ms);
  section.number("journal_writes_per_s", rate, process.journal_writes_per_s);
  read_distribution(section, "journal_write_bytes", message_bytes, process.journal_write_bytes);
  section.number("threaded_share", share, process.threaded_share);
  section.number("python_share", {0, 1 - process.threaded_share}, process.python_share);
  section.number("matrix_places", {16, 20'000}, process.matrix_places);
  section.number("solver_stops", {0, static_cast<double>(process.matrix_places)},
                 process.solver_stops);
  section.number("idle_share", share, process.idle_share);
  section.number("work_s", {0.1, 86'400}, process.work_s);
  section.number("rest_s", {0.1, 86'400}, process.rest_s);
  section.flag("parallel", process.parallel);
}

void read_mix(Section& section, Mix& mix) {
  section.number("read", rate, mix.read);
  section.number("append", rate, mix.append);
  section.number("overwrite", rate, mix.overwrite);
  section.number("create", rate, mix.create);
  section.number("enqueue", rate, mix.enqueue);
  section.number("dequeue", rate, mix.dequeue);
  section.number("transfer", rate, mix.transfer);
  section.number("lease", rate, mix.lease);
}

void read_calls(Section& section, CallPlan& calls) {
  section.number("per_process_per_s", rate, calls.per_process_per_s);
  section.number("max_outstanding", {1, 1024}, calls.max_outstanding);
  section.table("mix", [&](Section& mix) { read_mix(mix, calls.mix); });
  if (calls.mix == Mix{0, 0, 0, 0, 0, 0, 0, 0}) section.complain("mix", "needs a weight above 0");
  read_distribution(section, "payload_bytes", message_bytes, calls.payload_bytes);
  section.number("blocking_dequeue_share", share, calls.blocking_dequeue_share);
  section.number("blocking_dequeue_wait_s", seconds, calls.blocking_dequeue_wait_s);
  section.number("timeout_s", period, calls.timeout_s);
  section.number("server_zipf", skew, calls.server_zipf);
  section.number("object_zipf", skew, calls.object_zipf);
  section.number("objects_per_server", {1, 1e6}, calls.objects_per_server);
  section.number("max_server_calls_per_s", {1, 1e9}, calls.max_server_calls_per_s);
}

void read_leases(Section& section, LeasePlan& leases) {
  section.number("term_s", period, leases.term_s);
  section.number("renew_every_s", period, leases.renew_every_s);
}

void read_severity(Section& section, Action action, Severity& severity) {
  if (action == Action::slow_disk) {
    section.number("mib_per_s", {0.1, 1e5}, severity.mib_per_s);
    section.number("delay_ms", {0, 10'000}, severity.delay_ms);
  }
  if (action == Action::slow_cpu) section.number("speed", {0.01, 1}, severity.speed);
  if (action == Action::slow_link) section.number("mbit_per_s", {0.1, 1e4}, severity.mbit_per_s);
  if (action == Action::lossy_link) section.number("loss", share, severity.loss);
}

Step read_step(Section& section) {
  Step step;
  section.number("at_s", seconds, step.at_s);
  step.action = static_cast<Action>(section.word("do", action_names).value_or(0));
  if (const auto what = section.word("what", target_names)) {
    step.what = static_cast<Target>(*what);
  } else if (step.action == Action::restart_servers || step.action == Action::stop_servers) {
    step.what = Target::servers;
  } else if (section.has("share") || section.has("count")) {
    step.what = Target::machine;
  }
  double part = 0;
  int count = 0;
  section.number("share", share, part);
  section.number("count", {0, 1e5}, count);
  if (section.has("share")) step.share = part;
  if (section.has("count")) step.count = count;
  read_severity(section, step.action, step.severity);
  section.flag("same", step.same);
  section.flag("leaders", step.leaders);
  section.table("late_servers", [&](Section& late) {
    late.number("share", share, step.late_servers.share);
    late.number("up_to_s", seconds, step.late_servers.up_to_s);
    late.refuse_other_keys();
    require(late, {"share", "up_to_s"});
  });

  section.refuse_other_keys();
  require(section, {"at_s", "do"});
  if (step.share && step.count) section.complain("count", "cannot go with share; give one of them");
  if (section.has("late_servers") && step.action != Action::power_on) {
    section.complain("late_servers", "goes only with power_on");
  }
  if (step.action == Action::cut_between &&
      ((step.what != Target::rack && step.what != Target::machine) || step.count.value_or(0) < 2)) {
    section.complain("do", R"(needs what = "rack" or "machine", and a count of at least 2)");
  }
  if (step.leaders && step.what != Target::rack && step.what != Target::machine) {
    section.complain("leaders", R"(needs what = "rack" or "machine")");
  }
  if (is_maintenance(step.action) && step.what > Target::machine) {
    section.complain("what", R"(must be "site", "rack" or "machine")");
  }
  if (step.action == Action::restore_backup && (step.what != Target::site || step.same)) {
    section.complain("what", "must be the whole site");
  }
  if (step.action == Action::swap_addresses && step.what > Target::machine) {
    section.complain("what", "must be whole machines, whose servers then swap");
  }
  return step;
}

void read_scenario(Section& section, Scenario& scenario) {
  section.number("warm_s", seconds, scenario.warm_s);
  section.number("measure_s", seconds, scenario.measure_s);
  section.number("noise_mib", {0, 4096}, scenario.noise_mib);
  section.flag("forbids_false_timeouts", scenario.forbids_false_timeouts);
  if (section.has("steps")) scenario.steps.clear();
  section.tables("steps", [&](Section& step) { scenario.steps.push_back(read_step(step)); });
  std::ranges::stable_sort(scenario.steps, {}, &Step::at_s);
  section.table("mix", [&](Section& mix) {
    mix.strings("of", scenario.mix.of);
    mix.number("for_s", seconds, scenario.mix.for_s);
    mix.refuse_other_keys();
    require(mix, {"of", "for_s"});
  });
}

void read_workload(Section& section, Workload& workload) {
  section.number("seed", workload.seed);
  section.table("scale", [&](Section& scales) {
    for (const std::string& name : scales.keys()) {
      scales.table(name, [&](Section& scale) { read_scale(scale, workload.scales[name]); });
    }
  });
  section.table("process", [&](Section& process) { read_process(process, workload.process); });
  section.table("calls", [&](Section& calls) { read_calls(calls, workload.calls); });
  section.table("leases", [&](Section& leases) { read_leases(leases, workload.leases); });
  section.table("scenario", [&](Section& scenarios) {
    for (const std::string& name : scenarios.keys()) {
      scenarios.table(name, [&](Section& one) { read_scenario(one, workload.scenarios[name]); });
    }
  });
  section.refuse_other_keys();
}

Result<> overlay(std::string_view text, std::string_view source, Workload& workload) {
  std::optional<Error> problem;
  try {
    const toml::table root = toml::parse(text, source);
    Section section(root, "", problem);
    read_workload(section, workload);
  } catch (const toml::parse_error& error) {
    problem = problem_at(error.source(), error.description());
  }
  if (problem) return std::unexpected(*problem);
  return {};
}

template <typename Value>
Result<Value> choose(const std::map<std::string, Value, std::less<>>& choices,
                     std::string_view kind, std::string_view name) {
  if (const auto found = choices.find(name); found != choices.end()) return found->second;
  const auto names = std::views::keys(choices);
  return fail(EINVAL, "the workload has no {} \"{}\"; it has {}", kind, name,
              fmt::join(names.begin(), names.end(), ", "));
}

}  // namespace

Result<Workload> parse_workload(std::string_view text, std::string_view source) {
  Workload workload;
  TRY(overlay(reference_text, "fenwick.toml", workload));
  TRY(overlay(text, source, workload));
  return workload;
}

Result<Workload> load_workload(const Path& file) {
  std::error_code not_plain;
  if (std::filesystem::file_size(file, not_plain) > file_bytes_max && !not_plain) {
    return fail(EFBIG, "{} is over 1 MiB, the limit for a workload", file.string());
  }
  return parse_workload(TRY(read_file(file)), file.string());
}

Result<Plan> choose_plan(const Workload& workload, std::string_view scale,
                         std::string_view scenario, std::optional<std::uint64_t> seed,
                         std::optional<double> mix_s) {
  const Scale size = TRY(choose(workload.scales, "scale", scale));
  Scenario steps = TRY(choose(workload.scenarios, "scenario", scenario));
  if (mix_s && steps.mix.of.empty()) {
    return fail(EINVAL, "the scenario \"{}\" has no mix, so its length cannot be set", scenario);
  }
  steps.mix.for_s = mix_s.value_or(steps.mix.for_s);
  std::vector<Scenario> episodes;
  for (const std::string& name : steps.mix.of) {
    episodes.push_back(TRY(choose(workload.scenarios, "scenario", name)));
    if (episodes.back().steps.empty() || !episodes.back().mix.of.empty()) {
      return fail(EINVAL, "\"{}\" cannot be in a mix: it needs steps, and no mix of its own", name);
    }
  }
  draw_mix(episodes, seed.value_or(workload.seed), steps);
  return Plan{.seed = seed.value_or(workload.seed),
              .scale_name = std::string(scale),
              .scale = size,
              .process = workload.process,
              .calls = workload.calls,
              .leases = workload.leases,
              .scenario_name = std::string(scenario),
              .scenario = std::move(steps)};
}

std::string_view name_of(Action action) { return action_names.at(std::to_underlying(action)); }
std::string_view name_of(Target target) { return target_names.at(std::to_underlying(target)); }

}  // namespace perdure::lab
