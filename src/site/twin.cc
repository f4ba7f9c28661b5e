#include "site/twin.h"

#include <algorithm>
#include <set>

#include "site/part_folder.h"
#include "site/ports.h"
#include "site/roll_call.h"

namespace perdure::site {
namespace {

constexpr Duration answer_patience = 2s;

bool has_folder(const Part& part) {
  std::error_code ignored;
  return exists(part.dir(), ignored);
}

bool may_run_from_its_folder(const Part& part) {
  const auto holder = find_holder(part);
  return !holder || holder->has_value();
}

}  // namespace

Result<> check_no_twin_runs(const Site& site, Purpose purpose) {
  std::set<std::string_view> used_machines;
  for (const Part& part : site.parts) {
    if (purpose == Purpose::start && has_folder(part)) used_machines.insert(part.machine->name);
  }
  LocalHosts local;
  std::vector<Attendee> idle;
  for (const Part& part : site.parts) {
    if (part.kind != Kind::node && part.kind != Kind::names) continue;
    if (!used_machines.contains(part.machine->name) && !has_folder(part)) continue;
    if (!local.contains(part.machine->host)) continue;
    if (may_run_from_its_folder(part)) return {};
    idle.push_back({part, part.address});
  }
  if (idle.empty()) return {};
  call_roll(TRY(Context::open(site)), idle, {}, answer_patience);
  const auto twin = std::ranges::find_if(idle, [](const Attendee& one) {
    return one.is_there() && !may_run_from_its_folder(one.part);
  });
  if (twin == idle.end()) return {};
  return fail(EADDRINUSE,
              "{} runs at {}, but not from {}, so this is a copy of a running site. Name the "
              "original with --dir, or stop it",
              twin->part.name, twin->address.text(), twin->part.dir().string());
}

}  // namespace perdure::site
