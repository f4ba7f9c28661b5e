#include "lab/scenario/stage.h"

#include <fcntl.h>

#include <thread>

#include "lab/plan/parse.h"

namespace perdure::lab {

void sleep_until(Time time) { std::this_thread::sleep_for(Duration(time - real_time())); }

WarmUp::WarmUp(const Scenario& scenario) : old_disk_s(scenario.warm_s / 2) {
  const bool has_steady_phase = scenario.steps.empty() && scenario.measure_s > 0;
  steady_from_s = has_steady_phase ? scenario.warm_s : scenario.warm_s / 3;
  steady_until_s = scenario.warm_s + (has_steady_phase ? scenario.measure_s : 0);
}

std::vector<MachineSpec> specs_for(const Script& script) {
  constexpr double long_run_s = 240;
  std::vector<MachineSpec> specs;
  const bool is_long = !script.cues.empty() && script.cues.back().at_s > long_run_s;
  for (const MachineLayout& machine : script.layout) {
    specs.push_back({.name = machine.name, .returns_space = is_long});
  }
  for (const Cue& cue : script.cues) {
    for (const int index : machines_of(script.layout, cue.victims)) {
      specs[index].has_dials |=
          cue.action == Action::step_clock || cue.action == Action::fail_syncs;
      specs[index].has_slow_disk |=
          cue.action == Action::slow_disk || cue.action == Action::stall_disk;
      specs[index].keeps_old_disk |=
          cue.action == Action::restore_old_disk || cue.action == Action::back_up_disk;
    }
  }
  return specs;
}

Run blank_record(const Plan& plan, const Layout& layout) {
  Run run{.scenario = plan.scenario_name,
          .scale = plan.scale_name,
          .seed = plan.seed,
          .processes = static_cast<std::uint32_t>(plan.scale.processes),
          .names_replicas = those_of(all_parts(layout), is_naming).size(),
          .has_databases = plan.databases,
          .replicated = replicated_servers(plan, layout),
          .forbids_false_timeouts = plan.scenario.forbids_false_timeouts,
          .checkpoint_interval_s = plan.process.checkpoint_interval_s,
          .timeout_s = plan.calls.timeout_s,
          .lease_term_s = plan.leases.term_s,
          .rest_s = plan.process.rest_s,
          .cpu_burst_ms = plan.process.cpu_burst_ms,
          .deadline_s = deadline_s};
  for (const MachineLayout& machine : layout) {
    const Parts servers = those_of(machine.parts, is_server);
    run.machines.push_back({machine.name, machine.rack, {servers.begin(), servers.end()}});
  }
  return run;
}

std::string describe(const Cue& cue, const Layout& layout) {
  std::vector<std::string> names;
  if (cue.is_late_launch || strikes_processes(cue.action)) {
    names.assign(cue.victims.begin(), cue.victims.end());
  } else {
    for (const int index : machines_of(layout, cue.victims)) names.push_back(layout[index].name);
    if (names.size() == layout.size()) names = {"every machine"};
  }
  if (cue.action == Action::upgrade) names = {"every process"};
  if (names.empty()) names = {"nothing to pick, since shares round down"};
  return fmt::format("{}: {}", cue.is_late_launch ? "late server" : name_of(cue.action),
                     fmt::join(names, ", "));
}

void wait_and_sample(Time until, const std::function<void(Time due)>& sample) {
  constexpr Time period = 5 * second;
  for (Time due = 0; (due = (real_time() / period + 1) * period) + second < until;) {
    sleep_until(due);
    sample(due);
  }
  sleep_until(until);
}

Result<TraceSockets> TraceSockets::make(const Path& folder, std::size_t machines,
                                        const Victims& here) {
  TRY(make_folders(folder));
  TraceSockets sockets{TRY(open_file(folder, O_PATH)), std::vector<Path>(machines)};
  for (const int machine : here) {
    sockets.paths[machine] =
        fmt::format("/proc/{}/fd/{}/{}", ::getpid(), sockets.folder.get(), machine);
  }
  return sockets;
}

void Narrator::note_caveat(const std::string& caveat) {
  say("note: {}", caveat);
  run_.caveats.push_back(caveat);
}

void Narrator::tolerate(const Result<>& step) {
  if (!step) note_caveat(step.error().message);
}

void Narrator::note_deaths(const Parts& dead) {
  for (const std::string& part : dead) {
    note_caveat(fmt::format("{0} ended by itself; see logs/{0}.log", part));
  }
}

}  // namespace perdure::lab
