#include "lab/check/history/faults.h"

#include <algorithm>
#include <set>

#include "lab/workload/request.h"

namespace perdure::lab::check {
namespace {

/// How long a node may take, once its fault has ended, to count toward its shards' quorums again.
constexpr Time recovery_time = 5 * second;
/// How long a command may take to reach a names replica that has just started.
constexpr Time command_time = 1 * second;

bool touches(Span span, Time from, Time until) { return span.from <= until && from < span.until; }
bool kills(const FaultRecord& fault) {
  return fault.kind == "power_cut" || fault.kind == "restart_servers" ||
         fault.kind == "stop_servers" || fault.kind == "swap_addresses" ||
         fault.kind == "restart_databases";
}
/// A part whose disk takes no writes can do nothing, and may stop until the disk is mended.
bool silences(const FaultRecord& fault) {
  return fault.kind == "pause" || fault.kind == "cut_off" || fault.kind == "fill_disk" ||
         fault.kind == "fail_syncs";
}

/// A machine that was set apart for one server is named after it, and holds no process's log.
bool is_for_a_server(const MachineRecord& machine) {
  return machine.servers.size() == 1 && machine.name.ends_with(machine.servers.front());
}

/// Empty if it halts no node.
std::vector<Absence> absences_in(const Run& run, const FaultRecord& fault) {
  std::vector<Absence> absences;
  if (!kills(fault) && !silences(fault) && fault.kind != "stall_disk") return absences;
  const Span span{fault.start, fault.end == never ? never : fault.end + recovery_time};
  std::set<std::string_view> victims(fault.machines.begin(), fault.machines.end());
  victims.insert(fault.parts.begin(), fault.parts.end());
  for (std::size_t i = 0; i < run.machines.size(); ++i) {
    const MachineRecord& machine = run.machines[i];
    std::string node = fmt::format("node-{}", i);
    if (!is_for_a_server(machine) && (victims.contains(machine.name) || victims.contains(node))) {
      absences.push_back({std::move(node), machine.rack, span, fault.kind == "fill_disk"});
    }
  }
  return absences;
}

std::vector<Absence> absent_at(std::vector<Absence> absences, Time time) {
  std::erase_if(absences, [&](const Absence& one) { return !touches(one.span, time, time); });
  return absences;
}

/// Whether the shard surely has a quorum up to `until` without the `absent` nodes, by the rules of
/// docs/design/replication.md.
bool has_quorum(const Faults& faults, const Replicas& replicas, std::span<const Absence> absent,
                Time until) {
  Replicas left = replicas;
  Time first_loss = until;
  for (const Absence& absence : absent) {
    if (left.members.erase(absence.node) + left.spares.erase(absence.node) == 0) continue;
    first_loss = std::min(first_loss, absence.span.from);
  }
  if (left.members == replicas.members) return true;
  // Members that have restarted need the word of the missing one, or of a spare.
  if (2 * left.members.size() > replicas.members.size()) {
    return replicas.spares.empty() || !left.spares.empty();
  }
  const auto is_left = [&](const Absence& absence) { return left.members.contains(absence.node); };
  return left.members.size() == 2 && left.spares.size() == 2 &&
         std::ranges::none_of(faults.absences_of_nodes(first_loss - recovery_time, until), is_left);
}

/// When the first names replica returned, if all were stopped or paused at `time`. Otherwise
/// `time`.
Time names_return(const Run& run, Time time) {
  std::set<std::string_view> away;
  Time first_back = never;
  for (const FaultRecord& fault : run.faults) {
    if (fault.kind != "stop_servers" && fault.kind != "pause") continue;
    if (!touches({fault.start, fault.end}, time, time)) continue;
    // A machine that was set apart for a replica is named after it.
    for (const std::string_view victim : fault.parts.empty() ? fault.machines : fault.parts) {
      const std::size_t at = victim.find("names-");
      if (at == std::string_view::npos) continue;
      away.insert(victim.substr(at));
      first_back = std::min(first_back, fault.end);
    }
  }
  return !away.empty() && away.size() == run.names_replicas ? first_back : time;
}

/// A replicated server that was stopped stays so until the command that starts it reaches a names
/// replica, since only that can say which volume has the name.
bool may_await_its_start(const Run& run, trace::ServerId server, Time from, Time until) {
  const std::string name = name_of(server);
  return std::ranges::any_of(run.faults, [&](const FaultRecord& fault) {
    if (fault.kind != "stop_servers" || fault.end == never || fault.parts != std::vector{name}) {
      return false;
    }
    Time reached = fault.end;
    while (reached != never) {
      const Time back = names_return(run, reached + command_time);
      if (back == reached + command_time) break;
      reached = back;
    }
    return touches({fault.start, names_return(run, reached)}, from, until);
  });
}

template <typename T>
std::span<const T> lookup(const std::map<trace::ServerId, std::vector<T>>& table,
                          trace::ServerId server) {
  const auto found = table.find(server);
  return found == table.end() ? std::span<const T>{} : found->second;
}

}  // namespace

Time overlap(Span span, Time from, Time until) {
  return std::max<Time>(0, std::min(span.until, until) - std::max(span.from, from));
}

bool is_slowdown(const FaultRecord& fault) {
  return fault.kind == "slow_disk" || fault.kind == "stall_disk" || fault.kind == "slow_cpu" ||
         fault.kind == "slow_link" || fault.kind == "lossy_link" || fault.kind == "cut_between";
}

Faults::Faults(const Run& run) : run_(run), harms_(run.machines.size()), last_end_(run.load.from) {
  for (const std::string& name : run.replicated) {
    if (const auto server = parse_server(name)) replicated_.insert(*server);
  }
  for (const LaunchRecord& launch : run.launches) {
    launches_.emplace(launch.server, launch.time);
    last_end_ = std::max(last_end_, launch.time);
  }
  for (const FaultRecord& fault : run.faults) absences_.push_back(absences_in(run, fault));
  std::vector<FaultRecord> faults = run.faults;
  std::ranges::stable_sort(faults, {}, &FaultRecord::start);
  for (const FaultRecord& fault : faults) {
    if (!is_slowdown(fault)) {
      last_end_ = std::max(last_end_, fault.end == never ? fault.start : fault.end);
    }
    for (const std::string& part : fault.parts) add_to_server(fault, part);
    for (const std::string& server : run.replicated) {
      if (fault.hosted.contains(server) || fault.machines.size() == run.machines.size()) {
        add_to_hosted(fault, server);
      }
    }
    for (std::size_t i = 0; i < run.machines.size(); ++i) {
      if (std::ranges::count(fault.machines, run.machines[i].name) == 0) continue;
      for (const std::string& server : run.machines[i].servers) {
        if (!run.replicated.contains(server)) add_to_server(fault, server);
      }
      if (kills(fault) || silences(fault)) {
        harms_[i].push_back({{fault.start, fault.end}, fault.kind == "power_cut"});
      }
    }
  }
}

void Faults::add_to_server(const FaultRecord& fault, const std::string& name) {
  const auto server = parse_server(name);
  if (!server) return;
  if (fault.kind == "wipe_disk" || fault.kind == "restore_old_disk" ||
      fault.kind == "rebind_servers") {
    disk_losses_[*server].push_back(fault.start);
  } else if (fault.kind == "stall_disk") {
    stalls_[*server].push_back({fault.start, fault.end});
  } else if (silences(fault)) {
    outages_[*server].push_back(
        {.span = {fault.start, fault.end}, .full = fault.kind == "fill_disk"});
  } else if (kills(fault)) {
    Time launched = never;
    for (auto [launch, end] = launches_.equal_range(name); launch != end; ++launch) {
      if (launch->second >= fault.start) launched = std::min(launched, launch->second);
    }
    outages_[*server].push_back({.span = {fault.start, launched == never ? fault.end : launched},
                                 .crash = true,
                                 .confirmed = fault.confirmed});
  }
}

void Faults::add_to_hosted(const FaultRecord& fault, const std::string& name) {
  const auto server = parse_server(name);
  if (!server) return;
  if (fault.kind == "stall_disk") {
    stalls_[*server].push_back({fault.start, fault.end});
  } else if (kills(fault) || silences(fault)) {
    outages_[*server].push_back({.span = {fault.start, fault.end},
                                 .crash = kills(fault),
                                 .full = fault.kind == "fill_disk",
                                 .fails_over = true});
  }
}

std::span<const Faults::Outage> Faults::outages(trace::ServerId server) const {
  return lookup(outages_, server);
}

std::span<const Time> Faults::disk_losses(trace::ServerId server) const {
  return lookup(disk_losses_, server);
}

bool Faults::was_down(trace::ServerId server, Time from, Time until) const {
  return std::ranges::any_of(
      outages(server), [&](const Outage& outage) { return touches(outage.span, from, until); });
}

bool Faults::ran_on_a_full_disk(trace::ServerId server, Time from, Time until) const {
  return std::ranges::any_of(outages(server), [&](const Outage& outage) {
    return outage.full && touches(outage.span, from, until);
  });
}

bool Faults::was_full(trace::ServerId server, Time from, Time until) const {
  if (!is_replicated(server)) return ran_on_a_full_disk(server, from, until);
  if (!may_lack_quorum(server, from, until)) return false;
  const std::vector<Absence> absences = absences_of_nodes(from, until);
  const auto lacks_room = [&](const Replicas& replicas, Time time) {
    const std::vector<Absence> absent = absent_at(absences, time);
    const auto is_full_member = [&](const Absence& one) {
      return one.is_full && replicas.members.contains(one.node) &&
             time < one.span.until - recovery_time;
    };
    return std::ranges::any_of(absent, is_full_member) &&
           !has_quorum(*this, replicas, absent, until);
  };
  return std::ranges::any_of(replicas_around(server, from, until), [&](const Replicas* replicas) {
    return std::ranges::any_of(absences, [&](const Absence& absence) {
      return lacks_room(*replicas, std::max(from, absence.span.from));
    });
  });
}

Time Faults::admissible_from(Time launch) const {
  std::set<std::string_view> stopped;
  Time first_back = never;
  for (const FaultRecord& fault : run_.faults) {
    if (fault.kind != "stop_servers" || !touches({fault.start, fault.end}, launch, launch))
      continue;
    for (const std::string& part : fault.parts) {
      if (!part.starts_with("names-")) continue;
      stopped.insert(part);
      first_back = std::min(first_back, fault.end);
    }
  }
  return !stopped.empty() && stopped.size() == run_.names_replicas ? first_back : launch;
}

Time Faults::next_power_cut(std::uint32_t machine, Time from) const {
  for (const Harm& harm : harms_[machine]) {
    if (harm.power_cut && harm.span.from >= from) return harm.span.from;
  }
  return never;
}

bool Faults::was_harmed(std::uint32_t machine, Time from, Time until) const {
  return std::ranges::any_of(harms_[machine],
                             [&](const Harm& harm) { return touches(harm.span, from, until); });
}

std::vector<Span> Faults::isolations(std::uint32_t machine) const {
  std::vector<Span> spans;
  for (const FaultRecord& fault : run_.faults) {
    if (fault.kind != "pause" && fault.kind != "cut_off") continue;
    if (std::ranges::count(fault.machines, run_.machines[machine].name) > 0 ||
        std::ranges::count(fault.parts, fmt::format("node-{}", machine)) > 0) {
      spans.push_back({fault.start, fault.end});
    }
  }
  std::ranges::sort(spans, {}, &Span::from);
  return spans;
}

std::size_t Faults::racks_harmed(Time from, Time until) const {
  std::set<std::string_view> racks;
  for (std::uint32_t machine = 0; machine < harms_.size(); ++machine) {
    if (is_for_a_server(run_.machines[machine])) continue;
    if (was_harmed(machine, from, until)) racks.insert(run_.machines[machine].rack);
  }
  return racks.size();
}

const Replicas* Faults::replicas_of(trace::ServerId server, Time from, Time until) const {
  const auto found = run_.placements.find(name_of(server));
  if (found == run_.placements.end()) return nullptr;
  for (const auto& [span, replicas] : found->second) {
    if (span.from <= from && until <= span.until) return &replicas;
  }
  return nullptr;
}

std::vector<const Replicas*> Faults::replicas_around(trace::ServerId server, Time from,
                                                     Time until) const {
  std::vector<const Replicas*> around;
  const auto found = run_.placements.find(name_of(server));
  if (found == run_.placements.end()) return around;
  for (const auto& [span, replicas] : found->second) {
    if (span.from <= from) around.clear();
    around.push_back(&replicas);
    if (until <= span.until) break;
  }
  return around;
}

std::vector<Absence> Faults::absences_of_nodes(Time from, Time until) const {
  std::vector<Absence> absences;
  for (std::size_t i = 0; i < absences_.size(); ++i) {
    if (!touches({run_.faults[i].start, run_.faults[i].end}, from, until)) continue;
    absences.insert(absences.end(), absences_[i].begin(), absences_[i].end());
  }
  return absences;
}

bool Faults::may_lack_quorum(trace::ServerId server, Time from, Time until) const {
  const std::vector<Absence> absences = absences_of_nodes(from, until);
  const Replicas* replicas = replicas_of(server, from, until);
  std::set<Time> losses;
  for (const Absence& absence : absences) losses.insert(absence.span.from);
  return std::ranges::any_of(losses, [&](Time time) {
    const std::vector<Absence> absent = absent_at(absences, time);
    const bool in_two_racks =
        std::ranges::adjacent_find(absent, std::not_equal_to(), &Absence::rack) != absent.end();
    return in_two_racks && (replicas == nullptr || !has_quorum(*this, *replicas, absent, until));
  });
}

bool Faults::may_be_unavailable(trace::ServerId server, Time from, Time until) const {
  if (!is_replicated(server)) {
    return was_down(server, from, until) || was_stalled(server, from, until);
  }
  const auto keeps_it_down = [&](const Outage& outage) {
    return (!outage.fails_over || outage.full) && touches(outage.span, from, until);
  };
  return std::ranges::any_of(outages(server), keeps_it_down) ||
         may_await_its_start(run_, server, from, until) || may_lack_quorum(server, from, until);
}

Time Faults::next_change(Time after) const {
  Time next = never;
  for (const FaultRecord& fault : run_.faults) {
    for (const Time time : {fault.start, fault.end}) {
      if (time > after) next = std::min(next, time);
    }
  }
  return next;
}

bool Faults::calm(Time from, Time until) const {
  return std::ranges::none_of(run_.faults, [&](const FaultRecord& fault) {
    return !is_slowdown(fault) && fault.start <= until && from <= fault.end;
  });
}

bool Faults::slowed(Time from, Time until) const {
  return std::ranges::any_of(run_.faults, [&](const FaultRecord& fault) {
    return is_slowdown(fault) && fault.start <= until && from <= fault.end;
  });
}

bool Faults::was_stalled(trace::ServerId server, Time from, Time until) const {
  return std::ranges::any_of(lookup(stalls_, server),
                             [&](Span stall) { return touches(stall, from, until); });
}

Time Faults::stalled_until(trace::ServerId server, Time time) const {
  for (const Span stall : lookup(stalls_, server)) {
    if (touches(stall, time, time)) time = stall.until;
  }
  return time;
}

Time Faults::first_start() const {
  Time first = never;
  for (const FaultRecord& fault : run_.faults) first = std::min(first, fault.start);
  return first;
}

}  // namespace perdure::lab::check
