#include "lab/apart/agenda.h"

#include <fmt/format.h>

#include "lab/plan/parse.h"

namespace perdure::lab {
namespace {

Result<> check_playable(const Agenda& agenda, const Cue& cue) {
  if (cue.action == Action::fill_disk) {
    return fail(ENOTSUP, "fill_disk could fill a real disk; run that scenario on one host");
  }
  const bool needs_one_host =
      std::ranges::count(slowdowns, cue.action) > 0 && cue.action != Action::slow_cpu;
  if (needs_one_host || is_maintenance(cue.action) || cue.action == Action::restore_backup ||
      cue.action == Action::rebind_servers) {
    return fail(ENOTSUP, "{} is not played on separate hosts; run that scenario on one",
                name_of(cue.action));
  }
  std::vector<Parts> wholes = cue.islands;
  if (cue.action == Action::power_cut || (cue.action == Action::power_on && !cue.is_late_launch)) {
    wholes.push_back(cue.victims);
  }
  for (const Parts& whole : wholes) {
    if (agenda.parts_on(agenda.hosts_of(whole)) == whole) continue;
    return fail(ENOTSUP, "a {} in {} strikes only part of a host; give each of the {} machines one",
                name_of(cue.action), agenda.plan.scenario_name, agenda.host_of.size());
  }
  return {};
}

Result<Agenda> make_agenda(const Series& series, std::size_t number) {
  Agenda agenda{.plan = series.plans.at(number), .name = fmt::format("run-{}", number + 1)};
  if (agenda.plan.scenario.noise_mib > 0) {
    return fail(ENOTSUP,
                "noisy neighbours are not run on separate hosts; run that scenario on one");
  }
  agenda.script = write_script(agenda.plan);
  agenda.cues = agenda.script.cues;
  std::ranges::copy(agenda.script.finale, std::back_inserter(agenda.cues));
  agenda.host_of = TRY(share_out(agenda.script.layout, static_cast<int>(series.hosts.size())));
  for (const int host : agenda.host_of) agenda.addresses.push_back(series.hosts[host]);
  for (const Cue& cue : agenda.cues) TRY(check_playable(agenda, cue));
  return agenda;
}

}  // namespace

std::string Series::terms() const {
  std::string all = fmt::format("{} {} {} {}", key, workload, real_cuts, fmt::join(hosts, ","));
  for (const Plan& plan : plans) {
    all += fmt::format(" {} {} {} {} {}", plan.pinned, plan.scale_name, plan.scenario_name,
                       plan.seed, plan.scenario.mix.for_s);
  }
  return all;
}

Result<std::vector<Agenda>> Agenda::make_all(const Series& series) {
  std::vector<Agenda> agendas;
  while (agendas.size() < series.plans.size()) {
    agendas.push_back(TRY(make_agenda(series, agendas.size())));
  }
  return agendas;
}

std::string Agenda::mark(std::string_view stage) const { return fmt::format("{} {}", name, stage); }
std::string Agenda::gate_mark(std::size_t cue) const { return mark(fmt::format("cue {}", cue)); }
std::string Agenda::cut_mark(std::size_t cue) const { return mark(fmt::format("cut {}", cue)); }

bool Agenda::is_gate(std::size_t cue) const {
  return cue == 0 || cue >= script.cues.size() ||
         (cues[cue].action == Action::power_on && !cues[cue].is_late_launch);
}

std::size_t Agenda::gate_before(std::size_t cue) const {
  while (!is_gate(--cue)) continue;
  return cue;
}

Victims Agenda::machines_on(int host) const {
  Victims machines;
  for (int machine = 0; machine < std::ssize(host_of); ++machine) {
    if (host_of[machine] == host) machines.push_back(machine);
  }
  return machines;
}

std::set<int> Agenda::hosts_of(const Parts& parts) const {
  std::set<int> hosts;
  for (const int machine : machines_of(script.layout, parts)) hosts.insert(host_of[machine]);
  return hosts;
}

Parts Agenda::parts_on(const std::set<int>& hosts) const {
  Parts parts;
  for (std::size_t machine = 0; machine < host_of.size(); ++machine) {
    const Parts& own = script.layout[machine].parts;
    if (hosts.contains(host_of[machine])) parts.insert(own.begin(), own.end());
  }
  return parts;
}

}  // namespace perdure::lab
