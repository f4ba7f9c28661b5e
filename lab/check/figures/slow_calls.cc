#include <algorithm>
#include <map>

#include "lab/check/figures/figures.h"
#include "lab/workload/request.h"

namespace perdure::lab::check {
namespace {

constexpr Time quarter = 250 * millisecond;
constexpr std::size_t names_shown = 3;

using Tally = std::map<std::string, std::size_t>;

/// The calls that were due in one quarter of a second. All but `timed` count the slow ones.
struct Spell {
  std::size_t timed = 0;
  std::size_t calls = 0;
  /// Those whose process's or server's host stalled while they were out.
  std::size_t stalled = 0;
  Tally stalls;
  Tally from_machines;
  Tally to_machines;
  Tally to_servers;
};

std::string largest_of(const Tally& tally) {
  std::vector<std::pair<std::string, std::size_t>> ranked(tally.begin(), tally.end());
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& one) { return one.second; });
  ranked.resize(std::min(ranked.size(), names_shown));
  std::string text;
  for (const auto& [name, count] : ranked) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, count);
  }
  return text;
}

using Stalls = std::multimap<std::string, const StallRecord*>;

/// Names the first on that machine during the call, or gives nothing.
std::string stall_during(const Stalls& stalls, const std::string& machine, const Timing& timing) {
  for (auto [stall, end] = stalls.equal_range(machine); stall != end; ++stall) {
    if (overlap(stall->second->span, timing.due, timing.answered) == 0) continue;
    return machine + ":" + stall->second->kind;
  }
  return {};
}

/// By the number of the quarter, from the load's start.
std::map<Time, Spell> spells_of(const History& history) {
  const Run& run = history.run;
  std::map<std::string, std::string> machine_of;
  for (const MachineRecord& machine : run.machines) {
    for (const std::string& server : machine.servers) machine_of[server] = machine.name;
  }
  Stalls stalls;
  for (const StallRecord& stall : run.stalls) {
    for (const std::string& machine : stall.machines) stalls.emplace(machine, &stall);
  }
  std::map<Time, Spell> spells;
  for (const Process& process : history.processes) {
    for (const Call& call : process.calls) {
      if (!call.issue->has(trace::Issue::offered) || call.due < run.load.from) continue;
      const Timing timing = timing_of(history, call);
      if (!timing.has_latency()) continue;
      Spell& spell = spells[(call.due - run.load.from) / quarter];
      ++spell.timed;
      if (!timing.is_slow()) continue;
      const std::string server = name_of(call.issue->server);
      const std::string& from =
          run.machines.at(process.lives[call.issued_in->life].traced->machine).name;
      ++spell.calls;
      ++spell.from_machines[from];
      ++spell.to_machines[machine_of[server]];
      ++spell.to_servers[server];
      std::string stall = stall_during(stalls, from, timing);
      if (stall.empty()) stall = stall_during(stalls, machine_of[server], timing);
      if (stall.empty()) continue;
      ++spell.stalled;
      ++spell.stalls[stall];
    }
  }
  return spells;
}

}  // namespace

std::string slow_calls_of(const History& history) {
  std::string table = "due_s\tslow_calls\tfrom_machines\tto_machines\tto_servers\tduring_stalls\n";
  for (const auto& [number, spell] : spells_of(history)) {
    if (spell.calls == 0) continue;
    table += fmt::format("{:.2f}\t{}\t{}\t{}\t{}\t{}\n", to_seconds(number * quarter), spell.calls,
                         largest_of(spell.from_machines), largest_of(spell.to_machines),
                         largest_of(spell.to_servers), largest_of(spell.stalls));
  }
  return table;
}

nlohmann::ordered_json slow_windows_of(const History& history, Time from) {
  std::size_t slow = 0;
  std::size_t by_stalls = 0;
  Tally machines;
  for (const auto& [number, spell] : spells_of(history)) {
    const bool is_slow = 100 * spell.calls > spell.timed;
    if (!is_slow || history.run.load.from + (number * quarter) < from) continue;
    ++slow;
    if (100 * (spell.calls - spell.stalled) <= spell.timed) ++by_stalls;
    Tally both = spell.from_machines;
    for (const auto& [machine, calls] : spell.to_machines) both[machine] += calls;
    ++machines[std::ranges::max_element(both, {}, &Tally::value_type::second)->first];
  }
  return {{"count", slow}, {"by_stalls", by_stalls}, {"machines", largest_of(machines)}};
}

}  // namespace perdure::lab::check
