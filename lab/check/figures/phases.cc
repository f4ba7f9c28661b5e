#include "lab/check/figures/phases.h"

#include <algorithm>
#include <cmath>

#include "lab/check/figures/comeback.h"
#include "lab/check/figures/host_time.h"
#include "lab/check/figures/node_events.h"
#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

using Json = nlohmann::ordered_json;

enum Phase : std::uint8_t { leaders, servers, restored, released, ready, answered, phase_count };
constexpr std::array<const char*, phase_count> phase_names{"leaders",  "servers", "restored",
                                                           "released", "ready",   "answered"};
constexpr std::size_t last_machines_max = 10;
constexpr std::size_t awaited_servers_max = 3;
/// Separate hosts strike at slightly different times.
constexpr Time strike_spread = second;
constexpr Time look_back = 10 * second;

/// The machines that lost power together.
struct Cut {
  std::set<int> machines;
  /// From the first one's cut to the last one's.
  Span struck;
  Time power_back = never;
  /// The next cut, or the end of the load.
  Time next = never;
};

std::vector<Cut> cuts_of(const Run& run) {
  std::vector<FaultRecord> faults = run.faults;
  std::erase_if(faults, [](const FaultRecord& fault) { return fault.kind != "power_cut"; });
  std::ranges::stable_sort(faults, {}, &FaultRecord::start);
  std::vector<Cut> cuts;
  for (const FaultRecord& fault : faults) {
    if (cuts.empty() || fault.start > cuts.back().struck.until + strike_spread ||
        fault.start > cuts.back().power_back) {
      if (!cuts.empty()) cuts.back().next = fault.start;
      cuts.push_back({.struck = {fault.start}, .next = run.load.until});
    }
    Cut& cut = cuts.back();
    cut.struck.until = fault.start;
    cut.power_back = std::min(cut.power_back, fault.end);
    for (const std::string& name : fault.machines) {
      const auto machine = std::ranges::find(run.machines, name, &MachineRecord::name);
      cut.machines.insert(static_cast<int>(machine - run.machines.begin()));
    }
  }
  return cuts;
}

/// How one process came back.
struct Comeback {
  /// Where it was first restored, or else where it was struck.
  int machine = 0;
  std::array<Time, phase_count> ends{never, never, never, never, never, never};
  /// The server that answered it last, if that was after it was ready.
  std::optional<trace::ServerId> awaited;
};

/// Empty unless the cut took it down.
std::optional<Comeback> comeback_of(const History& history, const Process& process,
                                    const Cut& cut) {
  const Life* struck = nullptr;
  for (const Life& life : process.lives) {
    if (life.caught_up <= cut.struck.until) struck = &life;
  }
  if (struck == nullptr || process.drained() < cut.struck.from ||
      !cut.machines.contains(static_cast<int>(struck->traced->machine))) {
    return std::nullopt;
  }
  Comeback back{.machine = static_cast<int>(struck->traced->machine)};
  for (const Life& life : std::span(struck + 1, std::to_address(process.lives.end()))) {
    const TracedLife& traced = *life.traced;
    if (traced.opened >= cut.next) break;
    if (traced.messages.back().time <= cut.struck.until) continue;
    if (back.ends[restored] == never) {
      back.machine = static_cast<int>(traced.machine);
      back.ends[restored] = traced.opened;
    }
    back.ends[ready] = ready_time(life);
    if (back.ends[ready] == never) continue;
    back.ends[released] = traced.released.value_or(life.caught_up);
    std::vector<Probe> probes;
    add_probes(process, life, history.run.load.until, probes);
    back.ends[answered] = back.ends[ready];
    for (const Probe& probe : probes) {
      if (probe.answered <= back.ends[answered]) continue;
      back.ends[answered] = probe.answered;
      back.awaited = probe.server;
    }
    break;
  }
  return back;
}

/// The least that `share` of them do not exceed. There must be some.
Time time_by(std::vector<Time> times, double share) {
  std::ranges::sort(times);
  return times[static_cast<std::size_t>(std::ceil(share * static_cast<double>(times.size()))) - 1];
}

/// For each server: how many processes it answered last, and how long they waited in all.
struct Waits {
  int processes = 0;
  Time total = 0;
};
using WaitsByServer = std::map<trace::ServerId, Waits>;

/// The table of one cut.
class Table {
 public:
  Table(const History& history, std::span<const NodeEvent> events, const Cut& cut)
      : history_(history),
        events_(events),
        cut_(cut),
        is_restart_(2 * cut.machines.size() > history.run.machines.size()),
        from_(is_restart_ ? cut.power_back : cut.struck.from) {
    add_first(NodeEvent::Kind::leads, leaders);
    add_first(NodeEvent::Kind::serves, servers);
    std::vector<std::optional<Comeback>> backs(history.processes.size());
    in_parallel(backs.size(),
                [&](std::size_t i) { backs[i] = comeback_of(history, history.processes[i], cut); });
    for (const std::optional<Comeback>& back : backs) {
      if (back) add(*back);
    }
  }

  [[nodiscard]] bool is_empty() const { return from_ >= cut_.next || machines_.empty(); }

  [[nodiscard]] Json json() const {
    Json phases;
    for (std::size_t phase = 0; phase < phase_count; ++phase) {
      if (each_[phase].empty()) continue;
      phases[phase_names[phase]] = {{"half_s", seconds(machines_by(phase, 0.5))},
                                    {"ninety_s", seconds(machines_by(phase, 0.9))},
                                    {"last_s", seconds(machines_by(phase, 1))},
                                    {"count", each_[phase].size()},
                                    {"each_p50_s", seconds(time_by(each_[phase], 0.5))},
                                    {"each_p99_s", seconds(time_by(each_[phase], 0.99))}};
    }
    return {{"kind", is_restart_ ? "restart" : "loss"},
            {"at_s", std::round(to_seconds(from_ - history_.run.load.from) * 10) / 10},
            {"machines", cut_.machines.size()},
            {"phases", phases},
            {"hosts_until_half_ready", hosts_until(machines_by(ready, 0.5))},
            {"hosts_until_ninety_answered", hosts_until(machines_by(answered, 0.9))},
            {"mean_processes", mean_processes()},
            {"last_machines", last_machines()},
            {"awaited_servers", most_awaited(waits_, awaited_servers_max)},
            {"no_fault", unrest_in(history_.faults, events_, {from_, cut_.next})}};
  }

 private:
  struct Machine {
    /// 0 for a phase in which it had nothing to do.
    std::array<Time, phase_count> ends{};
    int processes = 0;
    WaitsByServer waits;

    [[nodiscard]] Time end() const { return std::ranges::max(ends); }
  };

  void note(Phase phase, int machine, Time time) {
    time = time < cut_.next ? std::max(time, from_) : never;
    each_[phase].push_back(time);
    Time& end = machines_[machine].ends[phase];
    end = std::max(end, time);
  }

  /// When each shard or server that a struck machine had was first taken up again.
  void add_first(NodeEvent::Kind kind, Phase phase) {
    std::map<std::string, int> holders;
    for (const NodeEvent& event : events_) {
      if (event.kind != kind || event.time >= cut_.next) continue;
      if (event.time <= cut_.struck.until) {
        holders[event.subject] = event.machine;
      } else if (const auto held = holders.extract(event.subject);
                 held && cut_.machines.contains(held.mapped())) {
        note(phase, event.machine, event.time);
        taken_by_[event.subject] = event.machine;
      }
    }
    for (const auto& [subject, machine] : holders) {
      if (cut_.machines.contains(machine)) note(phase, machine, never);
    }
  }

  void add(const Comeback& back) {
    for (const Phase phase : {restored, released, ready, answered})
      note(phase, back.machine, back.ends[phase]);
    Machine& machine = machines_[back.machine];
    ++machine.processes;
    if (!back.awaited || back.ends[ready] >= cut_.next) return;
    for (Waits* waits : {&machine.waits[*back.awaited], &waits_[*back.awaited]}) {
      ++waits->processes;
      waits->total += std::min(back.ends[answered], cut_.next) - back.ends[ready];
    }
  }

  [[nodiscard]] Json seconds(Time time) const {
    return time == never ? Json() : Json(std::round(to_seconds(time - from_) * 1000) / 1000);
  }

  /// Of the machines that had something to do in that phase.
  [[nodiscard]] Time machines_by(std::size_t phase, double share) const {
    std::vector<Time> ends;
    for (const auto& [number, machine] : machines_) {
      if (machine.ends[phase] != 0) ends.push_back(machine.ends[phase]);
    }
    return ends.empty() ? never : time_by(std::move(ends), share);
  }

  /// Those that had power meanwhile.
  [[nodiscard]] std::set<int> working_machines() const {
    std::set<int> working;
    for (int machine = 0; machine < std::ssize(history_.run.machines); ++machine) {
      if (is_restart_ || !cut_.machines.contains(machine)) working.insert(machine);
    }
    return working;
  }

  [[nodiscard]] double mean_processes() const {
    const auto machines = static_cast<double>(working_machines().size());
    return std::round(10 * static_cast<double>(each_[ready].size()) / machines) / 10;
  }

  [[nodiscard]] Json hosts_until(Time until) const {
    until = std::min(until, cut_.next);
    Json table = HostTime(history_.run, working_machines(), {from_, until}).table();
    if (!table.is_null()) table["until_s"] = seconds(until);
    return table;
  }

  [[nodiscard]] Json most_awaited(const WaitsByServer& waits, std::size_t count) const {
    std::vector<std::pair<trace::ServerId, Waits>> order(waits.begin(), waits.end());
    std::ranges::stable_sort(order, std::greater(), [](auto& entry) { return entry.second.total; });
    Json list = Json::array();
    for (const auto& [server, wait] : std::span(order).first(std::min(count, order.size()))) {
      const auto taker = taken_by_.find(name_of(server));
      list.push_back({{"server", name_of(server)},
                      {"machine", taker == taken_by_.end() ? Json() : Json(taker->second)},
                      {"processes", wait.processes},
                      {"mean_wait_s", seconds(from_ + wait.total / wait.processes)}});
    }
    return list;
  }

  /// The phase that ended longest after all those before it.
  [[nodiscard]] const char* longest_phase(const Machine& machine) const {
    std::array<Time, phase_count> lengths{};
    Time reached = from_;
    for (std::size_t phase = 0; phase < phase_count; ++phase) {
      lengths[phase] = machine.ends[phase] - reached;
      reached = std::max(reached, machine.ends[phase]);
    }
    return phase_names[std::ranges::max_element(lengths) - lengths.begin()];
  }

  [[nodiscard]] Json last_machines() const {
    std::vector<int> order;
    order.reserve(machines_.size());
    for (const auto& [number, machine] : machines_) order.push_back(number);
    std::ranges::stable_sort(order, std::greater(),
                             [&](int one) { return machines_.at(one).end(); });
    Json list = Json::array();
    for (const int number : std::span(order).first(std::min(last_machines_max, order.size()))) {
      const Machine& machine = machines_.at(number);
      const HostTime during(history_.run, {number}, {from_, std::min(machine.end(), cut_.next)});
      const HostTime before(history_.run, {number},
                            {cut_.struck.from - look_back, cut_.struck.from});
      Json ends;
      for (std::size_t phase = 0; phase < phase_count; ++phase) {
        if (machine.ends[phase] != 0) ends[phase_names[phase]] = seconds(machine.ends[phase]);
      }
      const Json awaited = most_awaited(machine.waits, 1);
      list.push_back({{"machine", number},
                      {"ends_s", ends},
                      {"processes", machine.processes},
                      {"stolen", during.percent(HostSample::stolen)},
                      {"idle", during.idle_percent()},
                      {"stolen_before", before.percent(HostSample::stolen)},
                      {"idle_before", before.idle_percent()},
                      {"longest_phase", longest_phase(machine)},
                      {"awaited", awaited.empty() ? Json() : awaited.front()}});
    }
    return list;
  }

  const History& history_;
  std::span<const NodeEvent> events_;
  const Cut& cut_;
  /// Most machines were struck, so the clock starts at their launch.
  bool is_restart_;
  Time from_;
  std::map<int, Machine> machines_;
  /// Of every shard, server or process.
  std::array<std::vector<Time>, phase_count> each_;
  std::map<std::string, int> taken_by_;
  WaitsByServer waits_;
};

}  // namespace

Json phases_of(const History& history) {
  const Run& run = history.run;
  const std::vector<NodeEvent> events = node_events(history.evidence);
  Json tables = Json::array();
  for (const Cut& cut : cuts_of(run)) {
    if (const Table table(history, events, cut); !table.is_empty()) tables.push_back(table.json());
  }
  const Span before{run.load.from, std::min(history.faults.first_start(), run.load.until)};
  return {{"recoveries", tables},
          {"steady_hosts", steady_hosts_of(run)},
          {"no_fault",
           {{"before_faults", unrest_in(history.faults, events, before)},
            {"all", unrest_in(history.faults, events, run.load)}}}};
}

}  // namespace perdure::lab::check
