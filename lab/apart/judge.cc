#include "lab/apart/judge.h"

#include <array>

#include "lab/apart/desk.h"
#include "lab/plan/parse.h"
#include "lab/record/merge.h"
#include "lab/scenario/overseer.h"

namespace perdure::lab {
namespace {

/// For a stage that needs only the members, and for one that needs someone to start them.
constexpr Duration stage_limit = 3min;
constexpr Duration operator_limit = 10min;
/// Enough for even a busy member to hear of a gate before it opens.
constexpr Time notice = 1 * second;

/// The judge, for one run.
class Judge : Overseer {
 public:
  Judge(const Series& series, const Agenda& agenda, Desk& desk, const Path& out,
        const Path& programs)
      : Overseer(agenda.plan, agenda.script.layout, Console(out / agenda.name, programs)),
        series_(series),
        agenda_(agenda),
        desk_(desk),
        out_(out),
        everyone_(agenda.host_of.begin(), agenda.host_of.end()) {}

  Result<> run() {
    TRY(start_load());
    {
      const std::jthread lister = start_listing_checkpoints();
      const std::jthread surveyor = start_listing_placements();
      TRY(warm_up());
      TRY(play_cues());
    }
    drain();
    begin(stage::drained);
    TRY(call_for_cut(agenda_.cues.size(), everyone_));
    TRY(collect());

    run_.hosts["count"] = static_cast<double>(everyone_.size());
    Run whole = TRY(merge_sittings(console_.folder(), run_));
    // Nobody starts the clock for a step without victims.
    if (!whole.resume_from) whole.resume_from = last_step_;
    return save_run(console_.folder(), whole);
  }

 private:
  [[nodiscard]] Progress progress() const override { return desk_.progress(); }

  void begin(std::string_view stage) { desk_.begin(agenda_.mark(stage), real_time()); }
  Result<> await_all(std::string_view stage, Duration limit = stage_limit) {
    return desk_.await(agenda_.mark(stage), everyone_, limit);
  }

  Result<> start_load() {
    std::vector<Console::Place> places;
    places.reserve(agenda_.addresses.size());
    for (const std::string& address : agenda_.addresses) places.push_back({address, "elsewhere"});
    TRY(console_.write_site_file(agenda_.script.layout, places, plan_));
    TRY(console_.use_key(series_.key));
    TRY(await_all(stage::joined, operator_limit));
    say("{} is {}: starting {} machines on {} hosts", agenda_.name, plan_.scenario_name,
        places.size(), everyone_.size());
    begin(stage::joined);
    TRY(await_all(stage::up));
    TRY(start_planners(desk_.spins_per_ms()));
    desk_.begin(agenda_.mark(stage::up), run_.load.from);
    return {};
  }

  Result<> warm_up() {
    const WarmUp times(plan_.scenario);
    run_.steady.from = run_.load.from + from_seconds(times.steady_from_s);
    sleep_until(run_.load.from + from_seconds(times.steady_until_s));
    TRY(await_all(stage::warm));
    run_.steady.until = real_time();
    return {};
  }

  Result<> play_cues() {
    const std::size_t steps = agenda_.script.cues.size();
    if (steps == 0) return {};
    Time origin = real_time();
    desk_.begin(agenda_.mark(stage::warm), origin + from_seconds(agenda_.cues[0].at_s));
    for (std::size_t number = 0; number < steps; ++number) {
      const Time at = from_seconds(agenda_.cues[number].at_s);
      last_step_ = TRY(play_cue(number, origin + at));
      origin = *last_step_ - at;
    }
    finish_upgrade();
    // The members' counts must have caught up with the last step.
    sleep_until(real_time() + notice / 2);
    bool has_resumed = false;
    watch_resume([&] {
      begin(stage::resumed);
      has_resumed = true;
    });
    if (!has_resumed) begin(stage::resumed);
    sleep_until(origin + from_seconds(plan_.scenario.measure_s));

    begin(stage::watched);
    for (std::size_t number = steps; number < agenda_.cues.size(); ++number) {
      TRY(play_cue(number, real_time()));
    }
    if (steps < agenda_.cues.size()) await(&Progress::running, "running", deadline_s);
    return {};
  }

  /// Returns when the members were to strike.
  Result<Time> play_cue(std::size_t number, Time due) {
    const Cue& cue = agenda_.cues[number];
    const std::set<int> victims = agenda_.hosts_of(cue.victims);
    if (agenda_.is_gate(number)) {
      sleep_until(due - notice);
      TRY(desk_.await(agenda_.gate_mark(number), everyone_, operator_limit));
      due = real_time() + notice;
      desk_.begin(agenda_.gate_mark(number), due);
      if (cue.action == Action::power_on) note_cuts(victims);
    }
    sleep_until(due);
    if (cue.action == Action::upgrade) start_upgrade(cue.share);
    if (!cue.is_late_launch) say("{:.200}", describe(cue, agenda_.script.layout));
    if (cue.action == Action::power_cut) TRY(call_for_cut(number, victims));
    return due;
  }

  Result<> call_for_cut(std::size_t number, const std::set<int>& victims) {
    if (!series_.real_cuts || victims.empty()) return {};
    for (const int host : victims) struck_[host] = real_time();
    TRY(desk_.await(agenda_.cut_mark(number), victims, operator_limit));
    std::string lines;
    for (const int host : victims) lines += series_.hosts[host] + "\n";
    say("cut the power of {} hosts, and start `join` on them again", victims.size());
    return replace_file(out_ / "cut-due", lines, 0644);
  }

  /// For these hosts, which are back: how long their kernels had to write out what was not synced.
  void note_cuts(const std::set<int>& hosts) {
    for (const int host : hosts) {
      const auto struck = struck_.extract(host);
      if (!struck) continue;
      double& worst = run_.hosts["real_cut_after_s"];
      worst = std::max(worst, to_seconds(desk_.went_silent(host) - struck.mapped()));
    }
  }

  Result<> collect() {
    TRY(await_all(stage::back, operator_limit));
    note_cuts(everyone_);
    say("collecting the data");
    begin(stage::back);
    TRY(await_all(stage::serving));
    begin(stage::serving);
    TRY(await_all(stage::copied));
    begin(stage::copied);
    say("reading the journals");
    tolerate(console_.save_journals());
    if (!run_.replicated.empty()) tolerate(console_.await_servers(stage_limit));
    TRY(await_all(stage::recovered));
    begin(stage::recovered);
    TRY(await_all(stage::stopped));
    begin(stage::stopped);
    say("waiting for the rest of the record");
    TRY(await_all(stage::sent));
    begin(stage::sent);
    TRY(await_all(stage::over));
    say("{} needs the hosts no longer", agenda_.name);
    return {};
  }

  const Series& series_;
  const Agenda& agenda_;
  Desk& desk_;
  const Path& out_;
  const std::set<int> everyone_;
  std::optional<Time> last_step_;
  /// When each host that is off was struck.
  std::map<int, Time> struck_;
};

/// In a process of its own, which yields to the judge, and may run out of memory without ending it.
Result<int> check_apart(const Path& folder, const Path& programs, bool tidy) {
  const Command check{{"nice", "-n", "19", programs / "perdure-lab", "check", folder}};
  const int status = std::min(2, reap(TRY(spawn(check, std::array{0, 1, 2}))));
  if (status != 0 || !tidy) return status;
  std::error_code harmless;
  for (const Path& bulky : {trace_folder(folder), journals_folder(folder), folder / "servers"}) {
    std::filesystem::remove_all(bulky, harmless);
  }
  return status;
}

}  // namespace

Result<int> play_judge(const Series& series, const JudgeOptions& options, const Path& programs) {
  const std::vector<Agenda> agendas = TRY(Agenda::make_all(series));
  const auto desk = TRY(Desk::open(series.judge, series.terms(), series.hosts.size(), options.out));
  int worst = 0;
  std::future<Result<int>> checking;
  for (const Agenda& agenda : agendas) {
    const Result<> played = Judge(series, agenda, *desk, options.out, programs).run();
    if (!played) desk->give_up(played.error());
    if (checking.valid()) worst = std::max(worst, TRY(checking.get()));
    TRY(played);
    checking = std::async(std::launch::async, check_apart, options.out / agenda.name, programs,
                          options.tidy);
  }
  return std::max(worst, TRY(checking.get()));
}

Result<std::string> timeline_of(const Series& series) {
  std::string lines;
  const std::vector<Agenda> agendas = TRY(Agenda::make_all(series));
  for (const Agenda& agenda : agendas) {
    lines +=
        fmt::format("{}: {}, seed {}\n", agenda.name, agenda.plan.scenario_name, agenda.plan.seed);
    for (const Cue& cue : agenda.script.cues) {
      if (cue.is_late_launch) continue;
      const std::set<int> hosts = agenda.hosts_of(cue.victims);
      lines += fmt::format("  {:.1f} s {}: {}\n", cue.at_s, name_of(cue.action),
                           hosts.size() == series.hosts.size()
                               ? "every host"
                               : fmt::format("hosts {}", fmt::join(hosts, ",")));
    }
    lines += "  at the end power_cut: every host\n";
  }
  return lines;
}

}  // namespace perdure::lab
