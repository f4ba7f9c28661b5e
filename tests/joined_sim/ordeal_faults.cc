#include <spdlog/spdlog.h>

#include "tests/joined_sim/ordeal.h"

namespace perdure::joined_sim {

const std::vector<Ordeal::Fault>& Ordeal::faults() {
  static const std::vector<Fault> all{
      {"kill", 2, [](Ordeal& it) { it.any_host().crash(false); }},
      {"power cut", 3, [](Ordeal& it) { it.any_host().crash(true); }},
      {"power cut of the site", 1, [](Ordeal& it) { it.cut_all_power(); }},
      {"power cut just after an answer", 4,
       [](Ordeal& it) {
         if (it.chance_.percent(70)) it.slow_disks();
         it.cut_power_after_news();
       }},
      {"crash inside a write of the store", 2, [](Ordeal& it) { it.crash_in_store(); }},
      {"crash inside a flush of a copy", 2, [](Ordeal& it) { it.crash_in_copy(); }},
      {"crash of a node's servers", 2,
       [](Ordeal& it) {
         if (Host& host = it.any_host(); host.machine.running()) host.servers().crash();
       }},
      {"pause of a node", 2,
       [](Ordeal& it) {
         if (Host& host = it.any_host(); host.machine.running())
           host.machine.loop().pause(it.any_span());
       }},
      {"pause of a node's servers", 2,
       [](Ordeal& it) {
         if (Host& host = it.any_host(); host.machine.running())
           host.servers().loop().pause(it.any_span());
       }},
      {"partition", 4, [](Ordeal& it) { it.partition(); }},
      {"one-way cut", 2,
       [](Ordeal& it) {
         const std::string& from = it.any_host().machine.host();
         if (const std::string& to = it.any_host().machine.host(); to != from)
           it.fabric_.cut(from, to);
       }},
      {"delay", 2,
       [](Ordeal& it) {
         const std::string& from = it.any_host().machine.host();
         const std::string& to = it.any_host().machine.host();
         it.fabric_.delay(from, to, it.chance_.between(1ms, 600ms));
       }},
      {"slow disks", 2, [](Ordeal& it) { it.slow_disks(); }},
      {"empty disk", 1, [](Ordeal& it) { it.spoil_disk(false); }},
      {"old disk", 1, [](Ordeal& it) { it.spoil_disk(true); }},
      {"process lost on its node", 2, [](Ordeal& it) { it.lose_process(); }},
      {"planned move", 5, [](Ordeal& it) { it.move_shard(); }},
      {"power cut of a name replica", 1,
       [](Ordeal& it) {
         it.site_.names[it.chance_.below(it.site_.names.size())].machine.cut_power();
       }},
      {"power cut of the coordinator", 1, [](Ordeal& it) { it.site_.coordinator.cut_power(); }},
  };
  return all;
}

void Ordeal::strike() {
  if (!menu_.empty()) {
    const Fault& fault = *menu_[chance_.below(menu_.size())];
    spdlog::info("{} us: {}", site_.world.clock.now().time_since_epoch() / 1us, fault.name);
    ++record_.counts[std::string("fault: ") + fault.name];
    fault.strike(*this);
  }
  site_.run_for(any_span());
  if (chance_.percent(50)) mend();
  site_.start_stopped(70);
  site_.run_for(any_span());
}

void Ordeal::mend() {
  fabric_.heal();
  for (Host& host : site_.hosts) host.set_job_latency(site_.shape.job_latency);
}

Host& Ordeal::any_host() { return site_.hosts[chance_.below(site_.hosts.size())]; }

Host& Ordeal::host_of_ledger() {
  const auto found = std::ranges::find_if(site_.hosts, [](const Host& host) {
    return host.machine.running() && host.servers().runs(call_sim::server_names[0]);
  });
  return found == site_.hosts.end() ? any_host() : *found;
}

/// From within a commit to beyond a failover, and now and then beyond the wait for a repair.
Duration Ordeal::any_span() {
  const std::uint64_t draw = chance_.below(40);
  return chance_.between({}, draw == 0 ? 8s : draw < 25 ? 1200ms : 10ms);
}

void Ordeal::cut_all_power() {
  for (Host& host : site_.hosts) host.crash(true);
  for (call_sim::NamesHost& replica : site_.names) replica.machine.cut_power();
  site_.coordinator.cut_power();
}

/// Whatever was answered too early is then still on no disk, or on too few.
void Ordeal::cut_power_after_news() {
  const auto count_news = [&, kind = chance_.below(3)] {
    if (kind == 0) return record_.first_outcomes.size();
    if (kind == 1) return sightings_.balances.size();
    std::size_t bytes = 0;
    for (const auto& [process, journal] : record_.journals) bytes += journal.size();
    return bytes;
  };
  site_.run_for(chance_.between({}, 300ms));
  site_.world.clock.run_until([&, before = count_news()] { return count_news() > before; }, 2s);
  cut_all_power();
}

void Ordeal::crash_in_store() {
  Host& host = any_host();
  if (!host.machine.running()) host.start();
  bool is_frozen = false;
  host.machine.disk().freeze_after(chance_.below(20), [&] { is_frozen = true; });
  site_.world.clock.run_until([&] { return is_frozen; }, 500ms);
  host.crash(chance_.percent(60));
}

void Ordeal::crash_in_copy() {
  Host& host = any_host();
  if (!host.machine.running()) host.start();
  host.folder.freeze_after(chance_.below(6));
  if (site_.world.clock.run_until([&] { return host.folder.is_frozen(); }, 1s)) {
    ++record_.counts["a node crashed just before it synced a file"];
  }
  host.crash(chance_.percent(70));
}

void Ordeal::slow_disks() {
  for (Host& host : site_.hosts) {
    if (chance_.percent(75)) host.set_job_latency({5ms, 40ms});
  }
}

/// The first observer is with the few, where a deposed server or owner can still answer it.
void Ordeal::partition() {
  // The rest can only replace the few if little else is wrong.
  if (chance_.percent(50)) {
    mend();
    site_.start_stopped(100);
    site_.run_for(500ms);
  }
  std::set<std::string> few{observers_[0].host(),
                            (chance_.percent(60) ? host_of_ledger() : any_host()).machine.host()};
  if (chance_.percent(40)) few.insert(any_host().machine.host());
  std::set<std::string> all{observers_[1].host(), site_.coordinator.host()};
  for (const Host& host : site_.hosts) all.insert(host.machine.host());
  for (const call_sim::NamesHost& replica : site_.names) all.insert(replica.machine.host());
  for (const std::string& other : all) {
    if (few.contains(other)) continue;
    for (const std::string& one : few) {
      fabric_.cut(one, other);
      fabric_.cut(other, one);
    }
  }
  site_.run_for(chance_.between({}, 3s));
}

/// A site outlasts only one such loss at a time, so it first repairs the last. The loss is mostly
/// the worst that it must outlast: this disk and one other have been far ahead of the rest, the
/// power fails, and that other comes back late.
void Ordeal::spoil_disk(bool is_old) {
  Host& spoiled = any_host();
  const Host::Backup backup = is_old ? spoiled.back_up() : Host::Backup{};
  if (!await_repairs()) return;
  if (chance_.percent(25)) return spoiled.restore(backup);
  const Host& late = any_host();
  for (Host& host : site_.hosts) {
    if (&host != &spoiled && &host != &late) host.set_job_latency({50ms, 150ms});
  }
  cut_power_after_news();
  spoiled.restore(backup);
  mend();
  for (Host& host : site_.hosts) {
    if (&host != &late) host.start();
  }
  site_.run_for(chance_.between(500ms, 2s));
}

void Ordeal::lose_process() {
  const std::size_t process = chance_.below(site_.processes.size());
  for (const Host& host : site_.hosts) {
    if (host.machine.running()) host.kernels_of(process).lose_kernel();
  }
}

/// Mostly its giver or its heir then fails, at any step of the move.
void Ordeal::move_shard() {
  // The last is the first volume shard.
  const coordinator::ShardView shard = stores_.view_of(chance_.below(site_.shape.shards + 1));
  if (!shard.owner) return;
  const auto& members = shard.config().members();
  const NodeId heir{members[static_cast<int>(chance_.below(members.size()))]};
  if (!stores_.hand_over(shard, heir)) return;
  ++record_.counts["a planned move began"];
  site_.run_for(chance_.between({}, chance_.percent(70) ? 30ms : 300ms));
  Host& victim = site_.hosts[(chance_.percent(50) ? heir : *shard.owner).value()];
  if (!victim.machine.running() || chance_.percent(25)) return;
  chance_.percent(70) ? victim.crash(chance_.percent(50)) : victim.machine.loop().pause(any_span());
}

}  // namespace perdure::joined_sim
