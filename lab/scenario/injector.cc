#include "lab/scenario/injector.h"

#include <algorithm>
#include <thread>

#include "lab/plan/parse.h"
#include "lab/rig/parallel.h"
#include "lab/rig/rot.h"

namespace perdure::lab {
namespace {

constexpr std::chrono::seconds clock_step = 600s;
/// For a part that has just met a failed write.
constexpr Duration time_to_stop = 1s;

Parts without_exceptions(const Cue& cue) {
  return those_of(cue.victims,
                  [&](const std::string& part) { return !cue.exceptions.contains(part); });
}

bool halts_machines(Action action) {
  return action == Action::power_cut || action == Action::pause || action == Action::cut_off ||
         action == Action::fill_disk || action == Action::fail_syncs ||
         action == Action::stall_disk;
}

Speed speed_after(const Cue& cue, Speed speed) {
  const Severity& severity = cue.severity;
  if (cue.action == Action::restore_speed) return {};
  if (cue.action == Action::slow_disk) {
    speed.disk.mib_per_s = severity.mib_per_s;
    speed.disk.delay_ms = severity.delay_ms;
  }
  if (cue.action == Action::stall_disk) speed.disk.stalled = true;
  if (cue.action == Action::slow_cpu) speed.cpu = severity.speed;
  if (cue.action == Action::slow_link) speed.link.mbit_per_s = severity.mbit_per_s;
  if (cue.action == Action::lossy_link) speed.link.loss = severity.loss;
  return speed;
}

Time to_real_time(Instant instant) {
  return real_time() - (std::chrono::steady_clock::now() - instant).count();
}

}  // namespace

Result<Time> Injector::perform(const Cue& cue, const AwaitTurn& await_turn) {
  const bool gets_ready = cue.action == Action::power_on || cue.action == Action::power_cut ||
                          cue.action == Action::pause;
  if (!gets_ready || cue.victims.empty()) TRY(await_turn());
  const Victims machines = machines_of(layout_, cue.victims);
  hosted_.clear();
  if (halts_machines(cue.action)) hosted_ = site_.hosted_on(machines);
  const Time now = real_time();
  if (cue.victims.empty()) return now;
  switch (cue.action) {
    case Action::power_cut: {
      const Time struck = to_real_time(TRY(rig_.cut_power(machines, await_turn)));
      end_faults(Action::pause, machines, struck);
      end_faults(Action::stall_disk, machines, struck);
      return begin_fault(cue.action, machines, struck);
    }
    case Action::power_on:
      return power_on(cue, machines, await_turn);
    case Action::pause:
      return begin_fault(cue.action, machines, to_real_time(TRY(rig_.pause(machines, await_turn))));
    case Action::unpause:
      return end_faults(Action::pause, machines, to_real_time(TRY(rig_.unpause(machines))));
    case Action::cut_off:
      begin_fault(cue.action, machines, now);
      return to_real_time(TRY(isolate(cue)));
    case Action::reconnect:
      return end_faults(Action::cut_off, machines, to_real_time(TRY(isolate(cue))));
    case Action::wipe_disk:
    case Action::restore_old_disk:
      TRY(in_parallel(machines, [&](int machine) { return replace_disk(cue.action, machine); }));
      for (const int machine : machines) site_.note_replaced_disk(machine);
      return begin_fault(cue.action, machines, now, now);
    case Action::restart_servers:
      return restart(cue, TRY(site_.prepare_launch(cue.victims)));
    case Action::swap_addresses:
      return restart(cue, TRY(site_.prepare_swap(cue.victims)));
    case Action::restart_databases:
      TRY(site_.kill_databases(cue.victims));
      return restarted(cue, now, TRY(site_.prepare_databases(cue.victims)));
    case Action::stop_servers:
      for (const std::string& part : cue.victims) {
        run_.faults.push_back({.kind = std::string(name_of(cue.action)),
                               .start = now,
                               .parts = {part},
                               .hosted = hosted_by({part})});
      }
      hosted_ = TRY(site_.crash(cue.victims, run_.deaths));
      // Their node starts these again at once.
      if (!hosted_.empty()) begin_fault(cue.action, {}, now, real_time());
      TRY(site_.stop_replicated(cue.victims));
      return now;
    case Action::start_servers:
      return start(TRY(site_.prepare_launch(cue.victims)), cue.victims);
    case Action::rebind_servers:
      TRY(site_.rebind(cue.victims));
      run_.faults.push_back({.kind = std::string(name_of(cue.action)),
                             .start = now,
                             .end = real_time(),
                             .parts = {cue.victims.begin(), cue.victims.end()}});
      return run_.faults.back().end;
    case Action::back_up_disk:
      TRY(on_each(machines, &Machine::keep_old_disk));
      return real_time();
    case Action::fill_disk:
      TRY(on_each(machines, &Machine::fill_disk));
      return begin_fault(cue.action, machines, now);
    case Action::fail_syncs:
      TRY(on_each(machines, &Machine::fail_syncs));
      return begin_fault(cue.action, machines, now);
    case Action::mend_disk:
      return mend(cue, machines);
    case Action::corrupt_blobs:
    case Action::corrupt_logs:
      for (const int machine : machines) TRY(corrupt(cue, machine));
      return begin_fault(cue.action, machines, now, now);
    case Action::slow_disk:
    case Action::stall_disk:
    case Action::slow_cpu:
    case Action::slow_link:
    case Action::lossy_link:
    case Action::cut_between:
      TRY(change_speed(cue, machines));
      return begin_fault(cue.action, machines, now);
    case Action::restore_speed: {
      TRY(change_speed(cue, machines));
      const Time restored = real_time();
      for (const Action kind : slowdowns) end_faults(kind, machines, restored);
      for (const int machine : machines) record_long_stops(machine);
      return restored;
    }
    case Action::upgrade:
    case Action::drain:
    case Action::undrain:
    case Action::rotate_key:
    case Action::replace_binary:
    case Action::restore_backup:
      break;  // An upgrade has no victims, and the rest are the Caretaker's or the Director's.
    case Action::step_clock:
      for (const int machine : machines) {
        const bool backwards = cue.exceptions.contains(*layout_[machine].parts.begin());
        TRY(rig_.machine(machine).step_clock(backwards ? -clock_step : clock_step));
      }
      return begin_fault(cue.action, machines, now, now);
  }
  std::unreachable();
}

Result<Time> Injector::power_on(const Cue& cue, const Victims& machines,
                                const AwaitTurn& await_turn) {
  const Parts on_time = without_exceptions(cue);
  if (!cue.is_late_launch) TRY(site_.switch_on(machines));
  const Operator::Launch launch = TRY(site_.prepare_launch(on_time, cue.exceptions));
  TRY(await_turn());
  const Time launched = start(launch, on_time);
  for (const std::string& server : site_.replicated_among(cue.exceptions)) {
    run_.faults.push_back({.kind = std::string(name_of(Action::stop_servers)),
                           .start = launched,
                           .parts = {server},
                           .confirmed = never});
  }
  return cue.is_late_launch ? launched : end_faults(Action::power_cut, machines, launched);
}

Result<Time> Injector::restart(const Cue& cue, const Operator::Launch& launch) {
  hosted_ = hosted_by(cue.victims);
  const Time began = real_time();
  hosted_.merge(TRY(site_.crash(cue.victims, run_.deaths)));
  return restarted(cue, began, launch);
}

Time Injector::restarted(const Cue& cue, Time began, const Operator::Launch& launch) {
  const Parts& parts = cue.victims;
  const Time launched = start(launch, parts);
  run_.faults.push_back({.kind = std::string(name_of(cue.action)),
                         .start = began,
                         .end = launched,
                         .parts = {parts.begin(), parts.end()},
                         .hosted = hosted_});
  return launched;
}

std::map<std::string, std::string> Injector::hosted_by(const Parts& parts) const {
  return site_.hosted_on(machines_of(layout_, those_of(parts, is_node)));
}

/// A part may stop when its disk fails it. So `perdure up` follows, as it would from an operator.
Result<Time> Injector::mend(const Cue& cue, const Victims& machines) {
  TRY(on_each(machines, &Machine::mend_disk));
  std::this_thread::sleep_for(time_to_stop);
  const Parts parts = without_exceptions(cue);
  const Time launched = start(TRY(site_.prepare_launch(parts)), parts);
  end_faults(Action::fill_disk, machines, launched);
  return end_faults(Action::fail_syncs, machines, launched);
}

Result<> Injector::corrupt(const Cue& cue, int machine) {
  const bool in_blobs = cue.action == Action::corrupt_blobs;
  return rig_.machine(machine).read_disk([&](const Path& disk) -> Result<> {
    for (const std::string& node : those_of(layout_[machine].parts, is_node)) {
      const Path folder = disk / node;
      if (TRY(in_blobs ? flip_bits_in_blobs(folder, cue.seed)
                       : flip_bits(folder, "log-", cue.seed)) > 0)
        continue;
      run_.caveats.push_back(
          fmt::format("{} had no {} to corrupt", node, in_blobs ? "blob" : "log"));
    }
    return {};
  });
}

Result<> Injector::change_speed(const Cue& cue, const Victims& machines) {
  return in_parallel(machines, [&](int index) {
    Machine& machine = rig_.machine(index);
    Speed speed = speed_after(cue, machine.speed());
    for (const Parts& side : cue.sides) {
      const Victims others = machines_of(layout_, side);
      if (std::ranges::count(others, index) > 0) continue;
      speed.link.cut_from.insert(speed.link.cut_from.end(), others.begin(), others.end());
    }
    return machine.set_speed(speed);
  });
}

void Injector::record_long_stops(int machine) {
  for (const LongStop& stop : rig_.machine(machine).take_long_stops()) {
    for (const std::string& server : site_.servers_in(stop.process)) {
      run_.freezes.push_back({server, {to_real_time(stop.from), to_real_time(stop.until)}});
    }
  }
}

Result<> Injector::on_each(const Victims& machines, Result<> (Machine::*work)()) {
  return in_parallel(machines, [&](int machine) { return (rig_.machine(machine).*work)(); });
}

Time Injector::start(const Operator::Launch& launch, const Parts& parts) {
  const Time now = real_time();
  for (const auto& job : launch) job->start();
  for (const std::string& server : those_of(parts, is_server))
    run_.launches.push_back({server, now});
  for (FaultRecord& fault : run_.faults) {
    if (fault.end == never && fault.parts.size() == 1 && parts.contains(fault.parts[0])) {
      fault.end = now;
      if (fault.confirmed == never) fault.confirmed = site_.held_back_at(fault.parts[0]);
    }
  }
  return now;
}

Result<Instant> Injector::isolate(const Cue& cue) {
  std::vector<Victims> islands;
  islands.reserve(cue.islands.size());
  for (const Parts& island : cue.islands) islands.push_back(machines_of(layout_, island));
  return rig_.isolate(islands);
}

Result<> Injector::replace_disk(Action action, int index) {
  Machine& machine = rig_.machine(index);
  TRY(machine.read_disk([&](const Path& disk) { return site_.save_servers(index, disk); }));
  return action == Action::wipe_disk ? machine.wipe_disk() : machine.restore_old_disk();
}

Time Injector::begin_fault(Action kind, const Victims& machines, Time start, Time end) {
  FaultRecord& fault = run_.faults.emplace_back(std::string(name_of(kind)), start, end);
  for (const int machine : machines) fault.machines.push_back(layout_[machine].name);
  fault.hosted = hosted_;
  return start;
}

Time Injector::end_faults(Action kind, const Victims& machines, Time end) {
  std::set<std::string> back;
  for (const int machine : machines) back.insert(layout_[machine].name);
  const auto is_back = [&](const std::string& name) { return back.contains(name); };

  std::vector<FaultRecord> faults;
  for (FaultRecord& fault : run_.faults) {
    if (fault.kind == name_of(kind) && fault.end == never) {
      FaultRecord ended{fault.kind, fault.start, end};
      std::ranges::copy_if(fault.machines, std::back_inserter(ended.machines), is_back);
      std::erase_if(fault.machines, is_back);
      ended.hosted = fault.hosted;
      std::erase_if(ended.hosted, [&](const auto& server) { return !is_back(server.second); });
      std::erase_if(fault.hosted, [&](const auto& server) { return is_back(server.second); });
      if (!ended.machines.empty()) faults.push_back(std::move(ended));
      if (fault.machines.empty()) continue;
    }
    faults.push_back(std::move(fault));
  }
  run_.faults = std::move(faults);
  return end;
}

}  // namespace perdure::lab
