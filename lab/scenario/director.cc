#include "lab/scenario/director.h"

#include "lab/record/recorder.h"
#include "lab/rig/parallel.h"
#include "lab/scenario/caretaker.h"
#include "lab/scenario/disaster.h"
#include "lab/scenario/host_freezes.h"
#include "lab/scenario/host_meter.h"
#include "lab/scenario/injector.h"
#include "lab/scenario/leaders.h"
#include "lab/scenario/noise.h"
#include "lab/scenario/overseer.h"
#include "lab/workload/settings.h"

namespace perdure::lab {
namespace {

bool replaces_binary(const Script& script) {
  return !script.victims_of(Action::replace_binary).empty();
}

class Director : Overseer {
 public:
  Director(const Plan& plan, const Script& script, Rig& rig, const Path& folder,
           const Path& programs)
      : Overseer(plan, script.layout, Console(folder, programs, replaces_binary(script))),
        script_(script),
        rig_(rig),
        folder_(folder),
        parts_(all_parts(script.layout)),
        machines_(machines_of(script.layout, parts_)),
        site_(rig, script.layout, console_, plan),
        injector_(rig, site_, script.layout, run_),
        caretaker_(site_, console_, script.layout, run_,
                   plan.next_perdure.empty() ? programs / "perdure" : Path(plan.next_perdure)) {}

  Result<> run() {
    for (const std::string& shortcoming : rig_.shortcomings()) note_caveat(shortcoming);
    if (replaces_binary(script_)) {
      TRY(console_.install(console_.programs() / "perdure"));
      if (plan_.next_perdure.empty())
        note_caveat("without --next-perdure, the new binary is a copy of the old");
    }
    const auto is_set_apart = [&](const MachineLayout& machine) {
      return machine.parts.size() == 1 && run_.replicated.contains(*machine.parts.begin());
    };
    if (std::ranges::any_of(script_.layout, is_set_apart)) {
      note_caveat("a replicated server has no disk or link of its own to strike; see --pinned");
    }
    HostFreezes host_freezes;
    HostMeter meter(script_, "");
    TRY(start_recorder());
    TRY(start_load());
    {
      const std::jthread lister = start_listing_checkpoints();
      const std::jthread surveyor = start_listing_placements();
      TRY(warm_up());
      TRY(play_cues());
      for (const Cue& cue : script_.finale) TRY(perform(cue));
      if (!script_.finale.empty()) await(&Progress::running, "running", deadline_s);
    }
    drain();
    run_.host_records.push_back({.machines = machines_, .samples = meter.stop()});
    note_host_freezes(host_freezes.stop());
    note_deaths(site_.dead_parts(parts_));
    TRY(collect());
    return save_run(folder_, run_);
  }

 private:
  [[nodiscard]] Progress progress() const override { return recorder_->progress(); }

  Result<> start_recorder() {
    sockets_ = TRY(TraceSockets::make(folder_ / "sockets", machines_.size(), machines_));
    recorder_ = TRY(Recorder::start(folder_, sockets_.paths, run_.processes));
    return site_.write_site_file(sockets_.paths);
  }

  void note_host_freezes(const std::vector<Span>& freezes) {
    Time longest = 0;
    for (const Span freeze : freezes) {
      longest = std::max(longest, freeze.until - freeze.from);
      for (const std::string& server : those_of(parts_, is_server))
        run_.freezes.push_back({server, freeze});
    }
    if (longest >= second)
      note_caveat(fmt::format("the lab's own host was frozen for {} s", longest / second));
  }

  Result<> start_load() {
    say("starting {} parts on {} machines", parts_.size(), machines_.size());
    TRY(site_.switch_on(machines_));
    const bool aims = aims_at_leaders(plan_.scenario);
    TRY(site_.bring_up(aims ? those_of(parts_, std::not_fn(is_understudy)) : parts_));
    TRY(start_planners(time_spins()));
    return aims ? site_.gather_leaders(parts_) : Result<>();
  }

  /// Also takes the steady figures.
  Result<> warm_up() {
    const WarmUp times(plan_.scenario);
    const auto wait_for_age = [&](double seconds) {
      wait_until(run_.load.from + from_seconds(seconds));
    };
    wait_for_age(times.steady_from_s);
    if (plan_.scenario.noise_mib > 0) TRY(start_noise(console_, plan_));
    run_.steady.from = real_time();
    run_.usage.push_back(site_.sample_usage(parts_));

    wait_for_age(times.old_disk_s);
    TRY(in_parallel(machines_of(script_.layout, script_.victims_of(Action::restore_old_disk)),
                    [&](int machine) { return rig_.machine(machine).keep_old_disk(); }));

    wait_for_age(times.steady_until_s);
    run_.usage.push_back(site_.sample_usage(parts_));
    run_.steady.until = real_time();
    if (plan_.scenario.noise_mib > 0) run_.stalls_ms = TRY(end_noise(console_, plan_));
    if (aims_at_leaders(plan_.scenario)) tolerate(site_.check_leaders(parts_));
    return {};
  }

  Result<> play_cues() {
    if (script_.cues.empty()) return {};
    Time origin = real_time();
    std::vector<Time> times;
    for (const Cue& cue : script_.cues) {
      wait_until(origin + from_seconds(cue.at_s));
      if (recorder_->has_failed()) return recorder_->stop();
      times.push_back(TRY(perform(cue)));
      // The scenario's clock stands still while the lab gets a step ready, so gaps stay as written.
      if (!cue.is_late_launch) origin = times.back() - from_seconds(cue.at_s);
    }
    finish_upgrade();
    const auto is_planned = [](const Cue& cue) {
      return cue.action == Action::upgrade || is_maintenance(cue.action);
    };
    if (std::ranges::all_of(script_.cues, is_planned)) {
      wait_until(std::max(origin + from_seconds(plan_.scenario.measure_s), real_time() + second));
      return {};
    }
    const bool rack_loss = is_rack_loss(plan_.scenario);
    run_.resume_from = rack_loss ? times.front() : times.back();
    if (rack_loss && script_.cues.back().action == Action::power_on)
      run_.return_from = times.back();

    watch_resume([&] {
      if (script_.restarts_the_site()) run_.arrivals = site_.sample_arrivals(machines_);
    });
    wait_until(origin + from_seconds(plan_.scenario.measure_s));
    return {};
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

  /// The checker takes it for a power cut at the instant of the backup.
  Result<Time> restore_backup() {
    say("backing the site up, to destroy and restore it");
    const Span undone = TRY(destroy_and_restore(rig_, site_, console_, script_.layout));
    run_.undone.push_back(undone);
    FaultRecord& fault = run_.faults.emplace_back("power_cut", undone.from);
    for (const MachineLayout& machine : script_.layout) fault.machines.push_back(machine.name);
    say("restored, without the {:.1f} s that followed the cut",
        to_seconds(undone.until - undone.from));
    return real_time();
  }

  Result<Time> perform(const Cue& cue) {
    if (cue.action == Action::restore_backup) return restore_backup();
    if (cue.action == Action::upgrade) start_upgrade(cue.share);
    const Time time =
        TRY(is_maintenance(cue.action) ? caretaker_.perform(cue) : injector_.perform(cue));
    say("{}", describe(cue, script_.layout));
    return time;
  }

  /// The final data is what survives one more power cut. Servers start again before it is read,
  /// since they may have work to redo. Nodes start only afterwards, so that no process adds to it.
  /// But a replicated server needs them, and is read once it has served and been stopped.
  Result<> collect() {
    say("cutting the power a last time, and collecting the data");
    TRY(rig_.cut_power(machines_));
    TRY(recorder_->stop());
    TRY(site_.switch_on(machines_));
    tolerate(site_.recover_servers(parts_));
    TRY(rig_.pause(machines_));
    TRY(in_parallel(machines_, [&](int machine) {
      return site_.save_servers(machine, rig_.machine(machine).folder());
    }));
    TRY(rig_.unpause(machines_));
    tolerate(site_.bring_up(those_of(parts_, is_node)));
    tolerate(console_.save_journals());
    if (!run_.replicated.empty())
      tolerate(console_.await_servers(Duration(from_seconds(deadline_s))));
    tolerate(site_.stop_replicated(parts_));
    tolerate(site_.save_replicated(machines_));
    TRY(rig_.cut_power(machines_));
    return {};
  }

  const Script& script_;
  Rig& rig_;
  const Path& folder_;
  const Parts parts_;
  const Victims machines_;
  Operator site_;
  Injector injector_;
  Caretaker caretaker_;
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
