#include "lab/scenario/script.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <random>
#include <ranges>
#include <set>
#include <utility>

namespace perdure::lab {
namespace {

/// Rounds down, but not to 28 for 0.29 of 100.
std::size_t share_of(double share, std::size_t count) {
  return static_cast<std::size_t>(std::floor(share * static_cast<double>(count) + 1e-9));
}

bool picks_parts(Target target) { return target > Target::machine; }

bool needs_the_disk(Action action) {
  return strikes_processes(action) || action == Action::replace_binary ||
         action == Action::fill_disk || action == Action::mend_disk;
}

Parts merged(const std::vector<Parts>& units) {
  Parts all;
  for (const Parts& unit : units) all.insert(unit.begin(), unit.end());
  return all;
}

/// Follows the state of every part through a scenario, to know what each step may pick.
class Author {
 public:
  explicit Author(const Plan& plan)
      : layout_(spread_parts(plan.scale, aims_at_leaders(plan.scenario))), random_(plan.seed) {
    for (const std::string& part : all_parts(layout_)) states_[part] = {};
  }

  std::vector<Cue> write(const std::vector<Step>& steps) {
    std::vector<Cue> cues;
    for (const Step& step : steps) {
      launch_late_servers(step.at_s, cues);
      now_s_ = step.at_s;
      cues.push_back(cue_for(step));
    }
    launch_late_servers(std::numeric_limits<double>::infinity(), cues);
    return cues;
  }

  [[nodiscard]] Layout layout() const { return set_apart(layout_, singled_out_); }

 private:
  struct State {
    bool off = false;
    bool paused = false;
    bool stopped = false;
    bool drained = false;
    /// Its disk is full, or fails to sync.
    bool ailing = false;
    bool slow = false;
    /// Its disk is stalled, so its processes cannot even be killed, short of a power cut.
    bool stalled = false;
    /// From 1, while it is cut off.
    int island = 0;
    /// When it is to be launched, while it is late.
    std::optional<double> due_s;
  };

  /// Whether the action would change the part.
  [[nodiscard]] bool affects(const Step& step, const std::string& part) const {
    if (step.same && !last_victims_.contains(part)) return false;
    const State& state = states_.at(part);
    if (state.stalled && needs_the_disk(step.action)) return false;
    switch (step.action) {
      case Action::power_on:
      case Action::wipe_disk:
      case Action::restore_old_disk:
      case Action::corrupt_blobs:
      case Action::corrupt_logs:
        return state.off;
      case Action::unpause:
        return state.paused;
      case Action::reconnect:
        return state.island != 0;
      case Action::power_cut:
      case Action::step_clock:
      case Action::back_up_disk:
      case Action::slow_disk:
      case Action::stall_disk:
      case Action::slow_cpu:
      case Action::slow_link:
      case Action::lossy_link:
      case Action::cut_between:
        return !state.off;
      case Action::restore_speed:
        return state.slow;
      case Action::pause:
        return !state.off && !state.paused;
      case Action::cut_off:
        return !state.off && state.island == 0;
      case Action::fill_disk:
      case Action::fail_syncs:
        return !state.off && !state.ailing;
      case Action::mend_disk:
        return state.ailing && !state.off;
      case Action::start_servers:
        return state.stopped && !state.paused;
      case Action::rebind_servers:
        return state.stopped && !state.paused && is_server(part);
      case Action::drain:
      case Action::replace_binary:
        return !state.drained && !state.off;
      case Action::undrain:
        return state.drained;
      case Action::rotate_key:
      case Action::restore_backup:
        return true;
      case Action::upgrade:
        return false;
      case Action::restart_databases:
        return !state.off && !state.paused && !state.stopped && !state.due_s &&
               may_have_database(part);
      case Action::restart_servers:
      case Action::stop_servers:
      case Action::swap_addresses:
        return !state.off && !state.paused && !state.stopped && !state.due_s &&
               (picks_parts(step.what) || is_server(part));
    }
    return false;
  }

  [[nodiscard]] std::vector<Parts> units_of(Target target) const {
    std::map<std::string, Parts> units;
    for (const MachineLayout& machine : layout_) {
      for (const std::string& part : machine.parts) {
        if (target == Target::site || target == Target::machine) units[machine.name].insert(part);
        if (target == Target::rack) units[machine.rack].insert(part);
        if (target == Target::servers && is_server(part)) units[part].insert(part);
        if (target == Target::naming && is_naming(part)) units[part].insert(part);
        if (target == Target::etcd && is_etcd(part)) units[part].insert(part);
        if (target == Target::nodes && is_node(part)) units[part].insert(part);
      }
    }
    std::vector<Parts> list;
    list.reserve(units.size());
    for (auto& [name, unit] : units) list.push_back(std::move(unit));
    return list;
  }

  std::vector<Parts> pick(const Step& step) {
    const bool draws = step.share || step.count;
    const bool wants_running = step.action == Action::power_cut || step.action == Action::cut_off ||
                               step.action == Action::step_clock;
    const auto is_paused = [&](const std::string& part) { return states_.at(part).paused; };
    std::vector<Parts> units;
    for (const Parts& whole : units_of(step.what)) {
      Parts unit = those_of(whole, [&](const std::string& part) { return affects(step, part); });
      if (unit.empty() || (draws && wants_running && std::ranges::all_of(unit, is_paused)))
        continue;
      if (step.action == Action::swap_addresses && unit.size() < 2) continue;
      if (step.leaders && !unit.contains("etcd-0")) continue;
      units.push_back(std::move(unit));
    }
    std::ranges::shuffle(units, random_);
    if (step.share) units.resize(share_of(*step.share, units.size()));
    if (step.count) units.resize(std::min<std::size_t>(*step.count, units.size()));
    return units;
  }

  Cue cue_for(const Step& step) {
    const std::vector<Parts> units = pick(step);
    Cue cue{.at_s = step.at_s,
            .action = step.action,
            .victims = merged(units),
            .severity = step.severity};
    if (step.action == Action::upgrade) cue.share = step.share.value_or(cue.share);
    last_victims_ = cue.victims;
    if (picks_parts(step.what) && !strikes_processes(step.action)) {
      singled_out_.insert(cue.victims.begin(), cue.victims.end());
    }
    for (const Parts& unit : units) change_states(step.action, unit);
    if (step.action == Action::power_on) cue.exceptions = hold_back(cue.victims, step.late_servers);
    if (step.action == Action::step_clock) cue.exceptions = half_of_the_machines(cue.victims);
    if (step.action == Action::cut_off || step.action == Action::reconnect) cue.islands = islands();
    if (step.action == Action::cut_between) cue.sides = units;
    if (step.action == Action::mend_disk) {
      cue.exceptions = those_of(cue.victims, [&](auto& part) { return states_.at(part).stopped; });
    }
    if (step.action == Action::corrupt_blobs || step.action == Action::corrupt_logs)
      cue.seed = random_();
    return cue;
  }

  void change_states(Action action, const Parts& unit) {
    if (action == Action::cut_off) ++islands_made_;
    for (const std::string& part : unit) {
      State& state = states_.at(part);
      if (action == Action::power_cut || action == Action::restore_backup)
        state = {.off = true,
                 .drained = state.drained,
                 .ailing = state.ailing,
                 .slow = state.slow,
                 .island = state.island};
      if (action == Action::power_on) state.off = false;
      if (action == Action::pause) state.paused = true;
      if (action == Action::unpause) state.paused = false;
      if (action == Action::cut_off) state.island = islands_made_;
      if (action == Action::reconnect) state.island = 0;
      if (action == Action::stop_servers) state.stopped = true;
      if (action == Action::start_servers) state.stopped = false;
      if (action == Action::fill_disk || action == Action::fail_syncs) state.ailing = true;
      if (action == Action::drain || action == Action::undrain)
        state.drained = action == Action::drain;
      if (action == Action::mend_disk) state.ailing = false;
      if (std::ranges::count(slowdowns, action) > 0) state.slow = true;
      if (action == Action::stall_disk) state.stalled = true;
      if (action == Action::restore_speed) state.slow = state.stalled = false;
    }
  }

  Parts hold_back(const Parts& victims, const LateServers& late) {
    const Parts servers = those_of(victims, is_server);
    Parts held;
    std::sample(servers.begin(), servers.end(), std::inserter(held, held.end()),
                share_of(late.share, servers.size()), random_);
    std::uniform_real_distribution<double> delay_s(0, late.up_to_s);
    for (const std::string& server : held) states_.at(server).due_s = now_s_ + delay_s(random_);
    return held;
  }

  Parts half_of_the_machines(const Parts& victims) {
    std::vector<int> machines = machines_of(layout_, victims);
    std::ranges::shuffle(machines, random_);
    machines.resize(machines.size() / 2);
    Parts half;
    for (const int machine : machines) {
      half.merge(
          those_of(layout_[machine].parts, [&](auto& part) { return victims.contains(part); }));
    }
    return half;
  }

  [[nodiscard]] std::vector<Parts> islands() const {
    std::vector<Parts> all(islands_made_);
    for (const auto& [part, state] : states_) {
      if (state.island != 0) all[state.island - 1].insert(part);
    }
    std::erase(all, Parts());
    return all;
  }

  /// One whose machine is paused waits until it runs again.
  void launch_late_servers(double until_s, std::vector<Cue>& cues) {
    std::multimap<double, std::string> due;
    for (auto& [part, state] : states_) {
      if (!state.due_s || *state.due_s > until_s || state.paused) continue;
      due.emplace(std::max(now_s_, *std::exchange(state.due_s, std::nullopt)), part);
    }
    for (const auto& [at_s, part] : due) {
      cues.push_back({.at_s = at_s, .victims = {part}, .is_late_launch = true});
    }
  }

  Layout layout_;
  std::mt19937_64 random_;
  std::map<std::string, State> states_;
  Parts singled_out_;
  Parts last_victims_;
  int islands_made_ = 0;
  double now_s_ = 0;
};

/// A copy that nothing brings back is no fault. But making it can stall a disk for seconds, and
/// the record would not say so.
void drop_unused_backups(const Layout& layout, std::vector<Cue>& cues) {
  std::set<int> to_be_restored;
  for (Cue& cue : cues | std::views::reverse) {
    if (cue.action == Action::restore_old_disk) {
      for (const int machine : machines_of(layout, cue.victims)) to_be_restored.insert(machine);
    }
    if (cue.action != Action::back_up_disk) continue;
    Parts used;
    for (const int machine : machines_of(layout, cue.victims)) {
      if (to_be_restored.erase(machine) == 0) continue;
      used.insert(layout[machine].parts.begin(), layout[machine].parts.end());
    }
    cue.victims = std::move(used);
  }
}

}  // namespace

Parts Script::victims_of(Action action) const {
  Parts victims;
  for (const Cue& cue : cues) {
    if (cue.action == action) victims.insert(cue.victims.begin(), cue.victims.end());
  }
  return victims;
}

bool Script::restarts_the_site() const {
  const Parts all = all_parts(layout);
  return std::ranges::any_of(
      cues, [&](const Cue& cue) { return cue.action == Action::power_cut && cue.victims == all; });
}

Script write_script(const Plan& plan) {
  Author author(plan);
  Script script{.cues = author.write(plan.scenario.steps)};
  script.finale = author.write({{.action = Action::restore_speed},
                                {.action = Action::unpause},
                                {.action = Action::reconnect},
                                {.action = Action::power_on},
                                {.action = Action::mend_disk},
                                {.action = Action::start_servers}});
  std::erase_if(script.finale, [](const Cue& cue) { return cue.victims.empty(); });
  script.layout = author.layout();
  drop_unused_backups(script.layout, script.cues);
  return script;
}

bool aims_at_leaders(const Scenario& scenario) {
  return std::ranges::any_of(scenario.steps, &Step::leaders);
}

bool is_rack_loss(const Scenario& scenario) {
  const std::vector<Step>& steps = scenario.steps;
  const auto is_followed_only_by = [&](Action action) {
    return std::ranges::count(steps, action, &Step::action) + 1 == std::ssize(steps);
  };
  return !steps.empty() && steps[0].action == Action::power_cut && steps[0].what == Target::rack &&
         (is_followed_only_by(Action::power_on) || is_followed_only_by(Action::wipe_disk));
}

}  // namespace perdure::lab
