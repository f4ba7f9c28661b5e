#include "lab/scenario/member.h"

#include <algorithm>
#include <thread>

#include "lab/record/merge.h"
#include "lab/record/recorder.h"
#include "lab/rig/host_rig.h"
#include "lab/scenario/injector.h"
#include "lab/scenario/stage.h"

namespace perdure::lab {
namespace {

// Nobody sees the whole site, so each stage has a fixed time. These are from the start.
constexpr double planners_s = 10;
constexpr double load_s = 30;
/// From the end of the steps to the drain, and from there to the last power cut.
constexpr double stage_s = deadline_s + 5;
// From a machine's start after that cut.
constexpr Duration servers_ready = 8s;
constexpr Duration journals_read = 40s;

/// The script, with its times counted from the start.
struct Timeline {
  explicit Timeline(const Plan& plan) : script(write_script(plan)), cues(script.cues) {
    faults_s = load_s + plan.scenario.warm_s;
    for (Cue& cue : cues) cue.at_s += faults_s;
    const double end_s =
        std::max(faults_s + plan.scenario.measure_s, cues.empty() ? 0 : cues.back().at_s);
    for (const Cue& cue : script.finale) cues.emplace_back(cue).at_s = end_s;
    drain_s = end_s + stage_s;
  }

  Script script;
  std::vector<Cue> cues;
  double faults_s = 0;
  double drain_s = 0;
};

class Member : Narrator {
 public:
  Member(const Plan& plan, const Timeline& timeline, const MemberOptions& options, Rig& rig,
         const Path& programs)
      : Narrator(blank_record(plan, timeline.script.layout), options.start_s * second),
        plan_(plan),
        timeline_(timeline),
        layout_(timeline.script.layout),
        options_(options),
        rig_(rig),
        parts_(layout_[options.self].parts),
        sitting_(sitting_folder(options.out, real_time())),
        site_(rig, layout_, options.out, programs),
        injector_(rig, site_, layout_, run_) {
    run_.clock_error = options.clock_error_ms * millisecond;
    run_.load = {at(load_s), at(timeline.drain_s)};
    run_.steady = {at(load_s + plan.scenario.warm_s / 3), at(timeline.faults_s)};
  }

  Result<> play() {
    sockets_ = TRY(TraceSockets::make(sitting_ / "sockets", layout_.size()));
    TRY(save_run(sitting_, run_));
    TRY(site_.write_site_file(sockets_.paths));
    TRY(replace_file(options_.out / "key", TRY(read_file(options_.key))));
    const std::optional<std::size_t> cut = last_cut();
    if (cut == timeline_.cues.size()) return collect();
    TRY(cut ? stay_off() : begin());
    for (std::size_t next = cut ? *cut + 1 : 0; next < timeline_.cues.size(); ++next) {
      TRY(perform(next));
    }
    wait_until(run_.load.until);
    if (leads()) tolerate(site_.tell_planners_to_drain());
    sleep_until(at(timeline_.drain_s + stage_s));
    note_deaths(site_.dead_parts(parts_));
    TRY(rig_.cut_power({options_.self}));
    return await_cut(timeline_.cues.size());
  }

 private:
  [[nodiscard]] Time at(double seconds) const {
    return options_.start_s * second + from_seconds(seconds);
  }
  /// The first machine also gives the commands that concern the whole site.
  [[nodiscard]] bool leads() const { return options_.self == 0; }
  [[nodiscard]] Path place_file() const { return options_.out / "last-cut"; }

  [[nodiscard]] Cue own_share(Cue cue) const {
    cue.victims = those_of(cue.victims, [&](auto& part) { return parts_.contains(part); });
    return cue;
  }

  /// The number of the cue that this machine last went off at.
  [[nodiscard]] std::optional<std::size_t> last_cut() const {
    if (const auto place = read_file(place_file())) return std::atoll(place->c_str());
    std::optional<std::size_t> latest;
    for (std::size_t i = 0; i < timeline_.cues.size(); ++i) {
      const Cue cue = own_share(timeline_.cues[i]);
      const bool cuts = cue.action == Action::power_cut && !cue.victims.empty();
      if (cuts && at(cue.at_s) <= real_time()) latest = i;
    }
    return latest;
  }

  Result<> begin() {
    if (real_time() > at(planners_s)) {
      return fail(ETIME, "the run began {:.0f} s ago; give every machine a later --start-at",
                  to_seconds(real_time() - at(0)));
    }
    sleep_until(at(0));
    TRY(start_recorder());
    TRY(site_.switch_on({options_.self}));
    TRY(site_.start(parts_));
    sleep_until(at(planners_s));
    if (leads()) TRY(site_.start_planners(plan_));
    if (!timeline_.script.victims_of(Action::restore_old_disk).contains(*parts_.begin())) return {};
    wait_until(at(load_s + plan_.scenario.warm_s / 2));
    return rig_.machine(options_.self).keep_old_disk();
  }

  /// The machine has its power back, but the timeline may have it off for longer.
  Result<> stay_off() {
    TRY(rig_.cut_power({options_.self}));
    run_.faults.push_back(
        {.kind = "power_cut", .start = carried_over, .machines = {layout_[options_.self].name}});
    return save_run(sitting_, run_);
  }

  Result<> start_recorder() {
    recorder_ = TRY(Recorder::start(sitting_, sockets_.paths, run_.processes));
    return {};
  }

  Result<> perform(std::size_t number) {
    const Cue cue = own_share(timeline_.cues[number]);
    if (cue.victims.empty()) return {};
    wait_until(at(cue.at_s));
    if (cue.action == Action::power_on && !recorder_) TRY(start_recorder());
    TRY(injector_.perform(cue));
    say("{}", describe(cue, layout_));
    if (cue.action == Action::power_cut) return await_cut(number);
    // Saving syncs, so a machine that is running leaves it until it has stopped.
    return recorder_ ? Result<>() : save_run(sitting_, run_);
  }

  void wait_until(Time time) {
    if (!recorder_) return sleep_until(time);
    wait_and_sample(time, [&](Time due) {
      if (const auto sample = site_.sample_footprint(options_.self, due)) {
        run_.footprints.push_back(*sample);
      }
      if (!leads() || due < run_.load.from) return;
      if (auto sample = site_.sample_checkpoints(plan_.scale.processes, 800ms)) {
        run_.checkpoints.push_back(std::move(*sample));
      }
    });
  }

  /// Nothing is running now, so the recorder has every message that was ever sent to it.
  Result<> await_cut(std::size_t number) {
    if (recorder_) TRY(recorder_->stop());
    TRY(save_run(sitting_, run_));
    TRY(sync_record(options_.out));
    TRY(replace_file(place_file(), fmt::format("{}\n", number)));
    say("the record is safe, and the power may be cut");
    if (!options_.cut_power.empty()) TRY(run_command({{"sh", "-c", options_.cut_power}}));
    for (;;) std::this_thread::sleep_for(1h);
  }

  /// As the director does, but by the clock. The power must return to all machines within seconds.
  Result<> collect() {
    const auto began = std::chrono::steady_clock::now();
    say("collecting the data");
    TRY(site_.switch_on({options_.self}));
    tolerate(site_.start(those_of(parts_, std::not_fn(is_node))));
    std::this_thread::sleep_until(began + servers_ready);
    TRY(rig_.pause({options_.self}));
    TRY(site_.save_servers(options_.self, rig_.machine(options_.self).folder()));
    TRY(rig_.unpause({options_.self}));
    std::this_thread::sleep_until(began + 2 * servers_ready);
    tolerate(site_.start(those_of(parts_, is_node)));
    if (leads()) tolerate(site_.save_journals());
    TRY(save_run(sitting_, run_));
    say("the record is complete");
    std::this_thread::sleep_until(began + journals_read);
    return {};
  }

  const Plan& plan_;
  const Timeline& timeline_;
  const Layout& layout_;
  const MemberOptions& options_;
  Rig& rig_;
  const Parts& parts_;
  const Path sitting_;
  Operator site_;
  Injector injector_;
  TraceSockets sockets_;
  /// Null while the machine is off.
  std::unique_ptr<Recorder> recorder_;
};

}  // namespace

Result<> play_member(const Plan& plan, const MemberOptions& options, const Path& programs) {
  const Timeline timeline(plan);
  const Script& script = timeline.script;
  if (script.layout.size() != options.hosts.size()) {
    return fail(EINVAL, "this scale and scenario need {} machines, and --hosts has {}",
                script.layout.size(), options.hosts.size());
  }
  if (options.self < 0 || options.self >= std::ssize(options.hosts)) {
    return fail(EINVAL, "--machine must be from 0 to {}", options.hosts.size() - 1);
  }
  if (!script.victims_of(Action::fill_disk).empty()) {
    return fail(ENOTSUP, "fill_disk would fill a real disk; run that scenario on one host");
  }
  MemberOptions absolute = options;
  absolute.out = std::filesystem::absolute(options.out);
  const auto rig = TRY(make_member_rig(specs_for(script), options.hosts, options.self,
                                       std::filesystem::absolute(options.disk), programs));
  return Member(plan, timeline, absolute, *rig, programs).play();
}

std::string timeline_of(const Plan& plan) {
  const Timeline timeline(plan);
  std::string lines;
  for (const Cue& cue : timeline.cues) {
    lines += fmt::format("{:.1f} {}\n", cue.at_s, describe(cue, timeline.script.layout));
  }
  return lines + fmt::format("{:.1f} drain\n{:.1f} power_cut: every machine\n", timeline.drain_s,
                             timeline.drain_s + stage_s);
}

}  // namespace perdure::lab
