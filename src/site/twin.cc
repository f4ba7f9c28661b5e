#include "site/twin.h"

#include <algorithm>

#include "site/part_folder.h"
#include "site/ports.h"
#include "site/roll_call.h"

namespace perdure::site {
namespace {

constexpr Duration answer_patience = 2s;

bool may_run_from_its_folder(const Part& part) {
  const auto holder = find_holder(part);
  return !holder || holder->has_value();
}

}  // namespace

Result<> check_no_twin_runs(const Site& site, Purpose purpose) {
  LocalHosts local;
  std::vector<Attendee> idle;
  for (const Part& part : site.parts) {
    if (part.kind != Kind::node && part.kind != Kind::names) continue;
    std::error_code ignored;
    if (purpose == Purpose::command && !exists(part.dir(), ignored)) continue;
    if (!local.contains(part.machine->host)) continue;
    if (may_run_from_its_folder(part)) return {};
    idle.push_back({part, part.address});
  }
  if (idle.empty()) return {};
  call_roll(TRY(Context::open(site)), idle, {}, answer_patience);
  const auto twin = std::ranges::find_if(
      idle, [](const Attendee& one) { return one.reply && !may_run_from_its_folder(one.part); });
  if (twin == idle.end()) return {};
  return fail(EADDRINUSE,
              "{} runs at {}, but not from {}, so this is a copy of a running site. Name the "
              "original with --dir, or stop it, or give the copy other ports in its site.toml",
              twin->part.name, twin->address.text(), twin->part.dir().string());
}

}  // namespace perdure::site
