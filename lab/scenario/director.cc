#include "lab/scenario/director.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <condition_variable>
#include <thread>

#include "lab/plan/parse.h"
#include "lab/record/recorder.h"
#include "lab/rig/parallel.h"
#include "lab/scenario/injector.h"

namespace perdure::lab {
namespace {

/// How long the site has to come back after the last fault, and then to drain.
constexpr double deadline_s = 30;
/// The time to resume counts only once 30 s of good service have followed it.
constexpr double watch_s = 35;
/// Service is judged in windows of at least this long and this many calls, by their p99.
constexpr Duration window_min = 250ms;
constexpr std::uint64_t window_calls_min = 2000;
constexpr double start_limit_s = 180;
constexpr Duration listing_period = 2s;

void sleep_until(Time time) { std::this_thread::sleep_for(Duration(time - real_time())); }

std::vector<MachineSpec> specs_for(const Script& script) {
  std::vector<MachineSpec> specs;
  for (const MachineLayout& machine : script.layout) specs.push_back({.name = machine.name});
  for (const int index : machines_of(script.layout, script.victims_of(Action::step_clock))) {
    specs[index].steps_clock = true;
  }
  for (const int index : machines_of(script.layout, script.victims_of(Action::restore_old_disk))) {
    specs[index].keeps_old_disk = true;
  }
  return specs;
}

Run blank_record(const Plan& plan, const Layout& layout) {
  Run run{.scenario = plan.scenario_name,
          .scale = plan.scale_name,
          .seed = plan.seed,
          .processes = static_cast<std::uint32_t>(plan.scale.processes),
          .checkpoint_interval_s = plan.process.checkpoint_interval_s,
          .timeout_s = plan.calls.timeout_s,
          .lease_term_s = plan.leases.term_s,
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
  if (cue.is_late_launch || cue.action == Action::restart_servers) {
    names.assign(cue.victims.begin(), cue.victims.end());
  } else {
    for (const int index : machines_of(layout, cue.victims)) names.push_back(layout[index].name);
    if (names.size() == layout.size()) names = {"every machine"};
  }
  if (names.empty()) names = {"nothing to pick, since shares round down"};
  return fmt::format("{}: {}", cue.is_late_launch ? "late server" : name_of(cue.action),
                     fmt::join(names, ", "));
}

class Director {
 public:
  Director(const Plan& plan, const Script& script, Rig& rig, const Path& folder,
           const Path& programs)
      : plan_(plan),
        script_(script),
        rig_(rig),
        folder_(folder),
        parts_(all_parts(script.layout)),
        machines_(machines_of(script.layout, parts_)),
        run_(blank_record(plan, script.layout)),
        site_(rig, script.layout, folder, programs),
        injector_(rig, site_, script.layout, run_) {}

  Result<> run() {
    for (const std::string& shortcoming : rig_.shortcomings()) note_caveat(shortcoming);
    TRY(start_recorder());
    TRY(start_load());
    {
      const std::jthread lister([this](const std::stop_token& stop) { list_checkpoints(stop); });
      TRY(warm_up());
      TRY(play_cues());
      for (const Cue& cue : script_.finale) TRY(perform(cue));
      if (!script_.finale.empty()) await(&Progress::running, "running", deadline_s);
    }
    drain();
    TRY(collect());
    return save_run(folder_, run_);
  }

 private:
  Result<> start_recorder() {
    // A socket's path holds only 107 bytes, so it goes by way of a descriptor.
    TRY(make_folders(folder_ / "sockets"));
    socket_folder_ = TRY(open_file(folder_ / "sockets", O_PATH));
    std::vector<Path> sockets;
    for (const int machine : machines_) {
      sockets.emplace_back(
          fmt::format("/proc/{}/fd/{}/{}", ::getpid(), socket_folder_.get(), machine));
    }
    recorder_ = TRY(Recorder::start(folder_, sockets, run_.processes));
    return site_.write_site_file(sockets);
  }

  Result<> start_load() {
    say("starting {} parts on {} machines", parts_.size(), machines_.size());
    TRY(site_.switch_on(machines_));
    TRY(site_.bring_up(parts_));
    say("starting {} processes", run_.processes);
    TRY(site_.start_planners(plan_));
    if (!await(&Progress::started, "started", start_limit_s)) {
      return fail(ETIMEDOUT, "the processes did not all start; see the logs in {}",
                  (folder_ / "logs").string());
    }
    run_.load.from = real_time();
    return {};
  }

  /// Also takes the steady figures: after the warm-up or, if faults follow, from most of it.
  Result<> warm_up() {
    const Scenario& scenario = plan_.scenario;
    const bool has_steady_phase = scenario.steps.empty() && scenario.measure_s > 0;
    const auto wait_until = [&](double seconds) {
      sleep_until(run_.load.from + from_seconds(seconds));
    };
    say("warming up for {} s", scenario.warm_s);
    wait_until(has_steady_phase ? scenario.warm_s : scenario.warm_s / 3);
    if (has_steady_phase) say("measuring for {} s", scenario.measure_s);
    run_.steady.from = real_time();
    run_.usage.push_back(site_.sample_usage());

    wait_until(scenario.warm_s / 2);
    TRY(in_parallel(machines_of(script_.layout, script_.victims_of(Action::restore_old_disk)),
                    [&](int machine) { return rig_.machine(machine).keep_old_disk(); }));

    wait_until(scenario.warm_s + (has_steady_phase ? scenario.measure_s : 0));
    run_.usage.push_back(site_.sample_usage());
    run_.steady.until = real_time();
    return {};
  }

  Result<> play_cues() {
    if (script_.cues.empty()) return {};
    Time origin = real_time();
    std::vector<Time> times;
    for (const Cue& cue : script_.cues) {
      sleep_until(origin + from_seconds(cue.at_s));
      times.push_back(TRY(perform(cue)));
      // The scenario's clock stands still while the lab gets a step ready, so gaps stay as written.
      if (!cue.is_late_launch) origin = times.back() - from_seconds(cue.at_s);
    }
    const bool rack_loss = is_rack_loss(plan_.scenario);
    run_.resume_from = rack_loss ? times.front() : times.back();
    if (rack_loss && times.size() > 1) run_.return_from = times.back();

    if (await(&Progress::running, "running", deadline_s)) watch();
    sleep_until(origin + from_seconds(plan_.scenario.measure_s));
    return {};
  }

  /// Keeps the load on until it has run well for long enough, or has missed the deadline to start
  /// doing so. This only decides when to stop: the figure is the checker's.
  void watch() {
    say("watching until calls have been quick for {} s", watch_s);
    const Time last = real_time() + from_seconds(deadline_s + watch_s);
    Time until = real_time() + from_seconds(watch_s);
    Progress before = recorder_->progress();
    for (; real_time() < std::min(until, last); std::this_thread::sleep_for(window_min)) {
      const Progress now = recorder_->progress();
      const std::uint64_t calls = now.timed - before.timed;
      if (calls < window_calls_min) continue;
      // The checker allows 1 in 100, but its windows slide, so they catch a burst that these split.
      if (400 * (now.slow - before.slow) > calls) until = real_time() + from_seconds(watch_s);
      before = now;
    }
  }

  Result<Time> perform(const Cue& cue) {
    const Time time = TRY(injector_.perform(cue));
    say("{}", describe(cue, script_.layout));
    return time;
  }

  void drain() {
    run_.load.until = real_time();
    say("draining");
    tolerate(site_.tell_planners_to_drain());
    await(&Progress::drained, "drained", deadline_s + plan_.calls.blocking_dequeue_wait_s);
    for (const std::string& part : site_.dead_parts()) {
      note_caveat(fmt::format("{} ended by itself; see logs/{}.log", part, part));
    }
  }

  /// The final data is what survives one more power cut. Servers start again before it is read,
  /// since they may have work to redo. Nodes start only afterwards, so that no process adds to it.
  Result<> collect() {
    say("cutting the power a last time, and collecting the data");
    TRY(rig_.cut_power(machines_));
    TRY(recorder_->stop());
    TRY(site_.switch_on(machines_));
    tolerate(site_.bring_up(those_of(parts_, std::not_fn(is_node))));
    TRY(rig_.pause(machines_));
    TRY(in_parallel(machines_, [&](int machine) {
      return site_.save_servers(machine, rig_.machine(machine).folder());
    }));
    TRY(rig_.unpause(machines_));
    tolerate(site_.bring_up(those_of(parts_, is_node)));
    tolerate(site_.save_journals());
    TRY(rig_.cut_power(machines_));
    return {};
  }

  /// On a thread of its own, which alone touches Run::checkpoints until it ends.
  void list_checkpoints(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any alarm;
    while (!alarm.wait_for(lock, stop, listing_period, [&] { return stop.stop_requested(); })) {
      if (recorder_->progress().running < run_.processes) continue;
      if (auto sample = site_.sample_checkpoints(plan_.scale.processes)) {
        run_.checkpoints.push_back(std::move(*sample));
      }
    }
  }

  /// Whether that count reached the number of processes in time.
  bool await(std::uint32_t Progress::* count, std::string_view word, double limit_s) {
    const Time began = real_time();
    for (Time next_word = began + 2 * second;; std::this_thread::sleep_for(50ms)) {
      const std::uint32_t reached = recorder_->progress().*count;
      const bool over = reached >= run_.processes || real_time() > began + from_seconds(limit_s);
      if (over || real_time() > next_word) {
        say("{} of {} processes {}", reached, run_.processes, word);
        next_word += 2 * second;
      }
      if (over) return reached >= run_.processes;
    }
  }

  /// The run goes on without that step, and the checker judges what is missing.
  void tolerate(const Result<>& step) {
    if (!step) note_caveat(step.error().message);
  }

  void note_caveat(const std::string& caveat) {
    say("note: {}", caveat);
    run_.caveats.push_back(caveat);
  }

  template <typename... Args>
  void say(fmt::format_string<Args...> text, Args&&... args) const {
    fmt::print(stderr, "[{:6.1f} s] {}\n", to_seconds(real_time() - began_),
               fmt::format(text, std::forward<Args>(args)...));
  }

  const Time began_ = real_time();
  const Plan& plan_;
  const Script& script_;
  Rig& rig_;
  const Path& folder_;
  const Parts parts_;
  const Victims machines_;
  Run run_;
  Operator site_;
  Injector injector_;
  Fd socket_folder_;
  std::unique_ptr<Recorder> recorder_;
};

}  // namespace

Result<> direct_run(const Plan& plan, const MakeRig& make_rig, const Path& folder,
                    const Path& programs) {
  const Script script = write_script(plan);
  const std::unique_ptr<Rig> rig = TRY(make_rig(specs_for(script)));
  return Director(plan, script, *rig, folder, programs).run();
}

}  // namespace perdure::lab
