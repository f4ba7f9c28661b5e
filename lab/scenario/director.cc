#include "lab/scenario/director.h"

#include <condition_variable>
#include <thread>

#include "lab/record/recorder.h"
#include "lab/rig/parallel.h"
#include "lab/scenario/injector.h"
#include "lab/scenario/stage.h"

namespace perdure::lab {
namespace {

/// The time to resume counts only once 30 s of good service have followed it.
constexpr double watch_s = 35;
/// Service is judged in windows of at least this long and this many calls, by their p99.
constexpr Duration window_min = 250ms;
constexpr std::uint64_t window_calls_min = 2000;
constexpr double start_limit_s = 180;
constexpr Duration listing_period = 2s;

class Director : Narrator {
 public:
  Director(const Plan& plan, const Script& script, Rig& rig, const Path& folder,
           const Path& programs)
      : Narrator(blank_record(plan, script.layout), real_time()),
        plan_(plan),
        script_(script),
        rig_(rig),
        folder_(folder),
        parts_(all_parts(script.layout)),
        machines_(machines_of(script.layout, parts_)),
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
    sockets_ = TRY(TraceSockets::make(folder_ / "sockets", machines_.size()));
    recorder_ = TRY(Recorder::start(folder_, sockets_.paths, run_.processes));
    return site_.write_site_file(sockets_.paths);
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
    const auto wait_for_age = [&](double seconds) {
      wait_until(run_.load.from + from_seconds(seconds));
    };
    say("warming up for {} s", scenario.warm_s);
    wait_for_age(has_steady_phase ? scenario.warm_s : scenario.warm_s / 3);
    if (has_steady_phase) say("measuring for {} s", scenario.measure_s);
    run_.steady.from = real_time();
    run_.usage.push_back(site_.sample_usage());

    wait_for_age(scenario.warm_s / 2);
    TRY(in_parallel(machines_of(script_.layout, script_.victims_of(Action::restore_old_disk)),
                    [&](int machine) { return rig_.machine(machine).keep_old_disk(); }));

    wait_for_age(scenario.warm_s + (has_steady_phase ? scenario.measure_s : 0));
    run_.usage.push_back(site_.sample_usage());
    run_.steady.until = real_time();
    return {};
  }

  Result<> play_cues() {
    if (script_.cues.empty()) return {};
    Time origin = real_time();
    std::vector<Time> times;
    for (const Cue& cue : script_.cues) {
      wait_until(origin + from_seconds(cue.at_s));
      times.push_back(TRY(perform(cue)));
      // The scenario's clock stands still while the lab gets a step ready, so gaps stay as written.
      if (!cue.is_late_launch) origin = times.back() - from_seconds(cue.at_s);
    }
    const bool rack_loss = is_rack_loss(plan_.scenario);
    run_.resume_from = rack_loss ? times.front() : times.back();
    if (rack_loss && times.size() > 1) run_.return_from = times.back();

    if (await(&Progress::running, "running", deadline_s)) watch();
    wait_until(origin + from_seconds(plan_.scenario.measure_s));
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

  /// Footprints are taken here, between faults, since a disk that is being read cannot be
  /// unmounted. The steady figures would show their cost, so a short run takes none.
  void wait_until(Time time) {
    if (plan_.scenario.measure_s < footprint_run_min_s) return sleep_until(time);
    wait_and_sample(time, [&](Time due) {
      for (const int machine : machines_) {
        if (const auto sample = site_.sample_footprint(machine, due))
          run_.footprints.push_back(*sample);
      }
    });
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
    note_deaths(site_.dead_parts(parts_));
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
      if (auto sample = site_.sample_checkpoints(plan_.scale.processes, 10s)) {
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

  const Plan& plan_;
  const Script& script_;
  Rig& rig_;
  const Path& folder_;
  const Parts parts_;
  const Victims machines_;
  Operator site_;
  Injector injector_;
  TraceSockets sockets_;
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
