#include "lab/apart/member.h"

#include <fcntl.h>
#include <sys/file.h>

#include "lab/apart/stall_watch.h"
#include "lab/apart/uplink.h"
#include "lab/check/evidence/disk_file.h"
#include "lab/record/merge.h"
#include "lab/rig/host_rig.h"
#include "lab/rig/parallel.h"
#include "lab/scenario/host_meter.h"
#include "lab/scenario/injector.h"
#include "lab/scenario/leaders.h"
#include "lab/scenario/stage.h"
#include "lab/workload/settings.h"

namespace perdure::lab {
namespace {

namespace fs = std::filesystem;

/// How long before a gate is due a host gets ready for it.
constexpr Time head_start = 2 * second;

double cached_mib() {
  const std::string memory = read_file("/proc/meminfo").value_or("");
  const std::size_t found = memory.find("\nCached:");
  return found == std::string::npos ? 0 : std::atof(memory.c_str() + found + 8) / 1024;
}

/// One host, in one sitting of one run.
class Member : Narrator {
 public:
  Member(const Series& series, const Agenda& agenda, int host, Uplink& judge, Rig& rig,
         const Console& console)
      : Narrator(blank_record(agenda.plan, agenda.script.layout), real_time()),
        series_(series),
        agenda_(agenda),
        layout_(agenda.script.layout),
        judge_(judge),
        rig_(rig),
        console_(console),
        machines_(agenda.machines_on(host)),
        parts_(agenda.parts_on({host})),
        began_(real_time()),
        sitting_(console.folder() / sitting_folder(host, began_ - judge.local(0))),
        site_(rig, layout_, console, agenda.plan),
        injector_(rig, site_, layout_, run_) {}

  ~Member() {
    judge_.report_progress_of({});
    judge_.follow({});
  }

  Result<> play() {
    sockets_ = TRY(TraceSockets::make(sitting_ / "sockets", layout_.size(), machines_));
    TRY(site_.write_site_file(sockets_.paths, /*is_apart=*/true));
    TRY(console_.use_key(series_.key));
    const std::optional<std::size_t> cut = last_cut();
    if (!cut && judge_.has_reached(agenda_.mark(stage::joined))) {
      return fail(ECANCELED, "it was stopped in {}, where no power cut was due", agenda_.name);
    }
    if (cut == agenda_.cues.size()) return collect();
    TRY(cut ? stay_off() : warm_up());
    for (std::size_t next = cut ? *cut + 1 : 0; next < agenda_.cues.size(); ++next) {
      TRY(perform(next));
    }
    TRY(judge_.await(agenda_.mark(stage::drained)));
    note_deaths(site_.dead_parts(parts_));
    TRY(rig_.cut_power(machines_));
    if (series_.real_cuts) return await_cut(agenda_.cues.size());
    return collect();
  }

 private:
  /// The number of the cue that this host last went off at.
  [[nodiscard]] std::optional<std::size_t> last_cut() const {
    std::optional<std::size_t> latest;
    for (std::size_t cue = 0; cue <= agenda_.cues.size(); ++cue) {
      if (judge_.has_reached(agenda_.cut_mark(cue))) latest = cue;
    }
    return latest;
  }

  /// Returns when the stage begins, on the judge's clock.
  Result<Time> meet(const std::string& stage) {
    TRY(judge_.reach(stage));
    return judge_.await(stage);
  }

  Result<> warm_up() {
    const bool aims = aims_at_leaders(agenda_.plan.scenario);
    TRY(start_recorder());
    TRY(site_.switch_on(machines_));
    TRY(meet(agenda_.mark(stage::joined)));
    say("starting {} parts for {}", parts_.size(), agenda_.name);
    TRY(site_.start(aims ? those_of(parts_, std::not_fn(is_understudy)) : parts_));
    const Time loaded = TRY(meet(agenda_.mark(stage::up)));
    if (aims) TRY(site_.gather_leaders(parts_));

    const WarmUp times(agenda_.plan.scenario);
    wait_until(loaded + from_seconds(times.steady_from_s));
    run_.usage.push_back(site_.sample_usage(parts_));
    wait_until(loaded + from_seconds(times.old_disk_s));
    const Parts aging = own_share(agenda_.script.victims_of(Action::restore_old_disk));
    for (const int machine : machines_of(layout_, aging))
      TRY(rig_.machine(machine).keep_old_disk());
    wait_until(loaded + from_seconds(times.steady_until_s));
    run_.usage.push_back(site_.sample_usage(parts_));
    if (aims) tolerate(site_.check_leaders(parts_));
    TRY(judge_.reach(agenda_.mark(stage::warm)));
    return {};
  }

  /// The host has its power back, but the script may have it off for longer.
  Result<> stay_off() {
    TRY(rig_.cut_power(machines_));
    FaultRecord& fault = run_.faults.emplace_back("power_cut", carried_over);
    for (const int machine : machines_) fault.machines.push_back(layout_[machine].name);
    note_worst("cached_after_cut_mib", cached_mib());
    return {};
  }

  Result<> start_recorder() {
    recorder_ = TRY(Recorder::start(sitting_, sockets_.paths, run_.processes));
    judge_.report_progress_of([this] { return recorder_->progress(); });
    judge_.follow(trace_folder(sitting_));
    meter_.emplace(agenda_.script, agenda_.addresses[machines_.front()]);
    std::vector<std::string> names;
    for (const int machine : machines_) names.push_back(layout_[machine].name);
    stall_watch_.emplace(std::move(names), series_.judge.host, console_.folder() / "stall-probe");
    for (const std::string& shortcoming : stall_watch_->shortcomings()) say("{}", shortcoming);
    return {};
  }

  [[nodiscard]] Parts own_share(const Parts& parts) const {
    return those_of(parts, [&](auto& part) { return parts_.contains(part); });
  }

  /// When the script has it, on the judge's clock. A gate may come later.
  Result<Time> due_time(std::size_t number) {
    if (number == 0) return judge_.await(agenda_.mark(stage::warm));
    if (number >= agenda_.script.cues.size()) return judge_.await(agenda_.mark(stage::watched));
    const std::size_t gate = agenda_.gate_before(number);
    return TRY(judge_.await(agenda_.gate_mark(gate))) +
           from_seconds(agenda_.cues[number].at_s - agenda_.cues[gate].at_s);
  }

  Result<> perform(std::size_t number) {
    Cue cue = agenda_.cues[number];
    cue.victims = own_share(cue.victims);
    if (!cue.victims.empty()) {
      time_the_resume(number, TRY(strike(number, cue)));
      say("{}", describe(cue, layout_));
      if (cue.action == Action::power_cut && series_.real_cuts) return await_cut(number);
      // A host that is off may be replaced at any moment.
      if (!recorder_) TRY(send_record(true));
    } else if (agenda_.is_gate(number)) {
      TRY(judge_.reach(agenda_.gate_mark(number)));
    }
    if (number + 1 != agenda_.script.cues.size() || !agenda_.script.restarts_the_site()) return {};
    TRY(judge_.await(agenda_.mark(stage::resumed)));
    if (recorder_) run_.arrivals = site_.sample_arrivals(machines_);
    return {};
  }

  Result<Time> strike(std::size_t number, const Cue& cue) {
    const bool is_gate = agenda_.is_gate(number);
    Time due = TRY(due_time(number));
    wait_until(is_gate ? due - head_start : due);
    if (cue.action == Action::power_on && !recorder_) TRY(start_recorder());
    const Time struck = TRY(injector_.perform(cue, [&]() -> Result<> {
      if (!is_gate) return {};
      due = TRY(meet(agenda_.gate_mark(number)));
      sleep_until(judge_.local(due));
      return {};
    }));
    if (is_gate) note_worst("step_late_ms", 1000 * to_seconds(struck - judge_.local(due)));
    return struck;
  }

  /// The clock starts on whichever host is first.
  void time_the_resume(std::size_t number, Time struck) {
    const bool is_last = number + 1 == agenda_.script.cues.size();
    if (!is_rack_loss(agenda_.plan.scenario)) {
      if (is_last) run_.resume_from = struck;
    } else if (number == 0) {
      run_.resume_from = struck;
    } else if (is_last && agenda_.cues[number].action == Action::power_on) {
      run_.return_from = struck;
    }
  }

  void note_worst(const std::string& figure, double value) {
    run_.hosts[figure] = std::max(run_.hosts[figure], value);
  }

  void wait_until(Time judges) {
    if (recorder_ && agenda_.plan.scenario.measure_s >= footprint_run_min_s) {
      wait_and_sample(judge_.local(judges), [&](Time due) {
        for (const int machine : machines_) {
          if (const auto sample = site_.sample_footprint(machine, due)) {
            run_.footprints.push_back(*sample);
          }
        }
      });
    }
    sleep_until(judge_.local(judges));
  }

  /// Nothing is running now, so the recorder has every message that was ever sent to it.
  Result<> stop_recorder() {
    judge_.report_progress_of({});
    if (stall_watch_) run_.stalls = stall_watch_->stalls();
    stall_watch_.reset();
    if (meter_) run_.host_records.push_back({.machines = machines_, .samples = meter_->stop()});
    meter_.reset();
    return recorder_ ? std::exchange(recorder_, nullptr)->stop() : Result<>();
  }

  /// Any server that was copied since the last time goes as a file that the checker can take in.
  Result<> send_record(bool disks_destroyed) {
    const Path copies = console_.folder() / "servers";
    TRY(in_parallel(
        those_of(all_parts(layout_), is_server), [&](const std::string& server) -> Result<> {
          for (int disk = 0; fs::exists(server_copy(console_.folder(), server, disk)); ++disk) {
            const bool is_last = !fs::exists(server_copy(console_.folder(), server, disk + 1));
            TRY(check::write_disk_file(server_copy(console_.folder(), server, disk), server,
                                       disks_destroyed || !is_last,
                                       next_server_copy(sitting_, server)));
          }
          return {};
        }));
    fs::remove_all(copies);

    const ClockFit clock = judge_.clock(began_);
    run_.clock_shift = clock.shift;
    run_.clock_error = clock.error;
    TRY(save_run(sitting_, run_));
    TRY(judge_.send_again(run_file(sitting_)));
    TRY(judge_.send(sitting_));
    return judge_.send(console_.logs());
  }

  Result<> await_cut(std::size_t number) {
    TRY(stop_recorder());
    TRY(send_record(true));
    TRY(judge_.reach(agenda_.cut_mark(number)));
    say("the record is safe, and the power may be cut");
    return std::unexpected(judge_.await_trouble());
  }

  /// As the director does. The servers are read while the judge reads the journals.
  Result<> collect() {
    TRY(stop_recorder());
    say("collecting the data");
    TRY(site_.switch_on(machines_));
    TRY(meet(agenda_.mark(stage::back)));
    tolerate(site_.recover_servers(parts_));
    TRY(meet(agenda_.mark(stage::serving)));
    TRY(rig_.pause(machines_));
    TRY(in_parallel(machines_, [&](int machine) {
      return site_.save_servers(machine, rig_.machine(machine).folder());
    }));
    TRY(rig_.unpause(machines_));
    TRY(meet(agenda_.mark(stage::copied)));
    tolerate(site_.start(those_of(parts_, is_node)));
    TRY(meet(agenda_.mark(stage::recovered)));
    tolerate(site_.stop_replicated(parts_));
    TRY(meet(agenda_.mark(stage::stopped)));
    tolerate(site_.save_replicated(machines_));
    TRY(send_record(false));
    TRY(meet(agenda_.mark(stage::sent)));
    TRY(rig_.cut_power(machines_));
    return {};
  }

  const Series& series_;
  const Agenda& agenda_;
  const Layout& layout_;
  Uplink& judge_;
  Rig& rig_;
  const Console& console_;
  const Victims machines_;
  const Parts parts_;
  const Time began_;
  const Path sitting_;
  Operator site_;
  Injector injector_;
  TraceSockets sockets_;
  /// Null while the host is off after a real cut.
  std::unique_ptr<Recorder> recorder_;
  std::optional<StallWatch> stall_watch_;
  std::optional<HostMeter> meter_;
};

Result<> play_run(const Series& series, const Agenda& agenda, const MemberOptions& options,
                  const Path& programs, const Result<Sandbox>& sandbox, Uplink& judge) {
  const Console console(options.out / agenda.name, programs);
  const MemberSetup setup{.hosts = agenda.addresses,
                          .own = agenda.machines_on(options.host),
                          .disk = series.real_cuts ? options.disk / agenda.name : Path(),
                          .images = console.folder() / "machines",
                          .programs = programs};
  const bool is_new = !judge.has_reached(agenda.mark(stage::joined));
  if (is_new && (fs::exists(console.folder()) || fs::exists(setup.disk))) {
    return fail(EEXIST, "an earlier series has left {} in --out or --disk; remove it", agenda.name);
  }
  {
    const auto rig = TRY(make_member_rig(sandbox, specs_for(agenda.script), setup));
    const Result<> played = Member(series, agenda, options.host, judge, *rig, console).play();
    if (!played) std::ignore = judge.send(console.logs());
    TRY(played);
  }
  fs::remove_all(console.folder());
  fs::remove_all(setup.disk);
  return judge.reach(agenda.mark(stage::over));
}

}  // namespace

Result<> play_member(const Series& series, const MemberOptions& options, const Path& programs) {
  if (options.host < 0 || options.host >= std::ssize(series.hosts)) {
    return fail(EINVAL, "--host must be from 0 to {}", series.hosts.size() - 1);
  }
  const MemberOptions absolute{options.host, series.real_cuts ? fs::absolute(options.disk) : Path(),
                               fs::absolute(options.out)};
  TRY(make_folders(absolute.out));
  const Fd lock = TRY(open_file(absolute.out / "lock", O_RDWR | O_CREAT));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    fmt::print(stderr, "host {} is playing already\n", options.host);
    return {};
  }
  const std::vector<Agenda> agendas = TRY(Agenda::make_all(series));
  const auto keeps_old_disk = [&](const Agenda& agenda) {
    const std::vector<MachineSpec> specs = specs_for(agenda.script);
    return std::ranges::any_of(agenda.machines_on(options.host),
                               [&](int machine) { return specs[machine].keeps_old_disk; });
  };
  const Result<Sandbox> sandbox = !series.real_cuts || std::ranges::any_of(agendas, keeps_old_disk)
                                      ? Sandbox::enter(Sandbox::Network::hosts)
                                      : fail(ENOTSUP, "this host mounts nothing");

  const Report identity{
      .terms = series.terms(), .host = options.host, .spins_per_ms = time_spins()};
  const auto judge = TRY(Uplink::connect(series.judge, identity, absolute.out));
  for (const Agenda& agenda : agendas) {
    if (judge->has_reached(agenda.mark(stage::over))) continue;
    const Result<> played = play_run(series, agenda, absolute, programs, sandbox, *judge);
    if (!played) judge->give_up(played.error());
    TRY(played);
  }
  return {};
}

}  // namespace perdure::lab
