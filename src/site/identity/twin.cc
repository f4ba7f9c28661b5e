#include "site/identity/twin.h"

#include <algorithm>
#include <map>
#include <set>

#include "site/config/ports.h"
#include "site/identity/part_folder.h"
#include "site/status/roll_call.h"

namespace perdure::site {
namespace {

constexpr Duration answer_patience = 2s;

/// Every part asks this of all the site's thousands as it starts, so it lists each parent once.
class Folders {
 public:
  bool has(const Part& part) {
    const auto [listing, is_new] = listings_.try_emplace(part.machine->dir.native());
    if (is_new) listing->second = list(part.machine->dir);
    std::error_code ignored;
    return (!listing->second || listing->second->contains(part.name)) &&
           exists(part.dir(), ignored);
  }

 private:
  /// Empty if it cannot be read.
  using Listing = std::optional<std::set<std::string>>;

  static Listing list(const Path& parent) {
    std::set<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(parent, error), end; !error && entry != end;
         entry.increment(error)) {
      names.insert(entry->path().filename());
    }
    return error && error.value() != ENOENT ? std::nullopt : Listing(std::move(names));
  }

  std::map<std::string, Listing> listings_;
};

bool may_run_from_its_folder(const Part& part) {
  const auto holder = find_holder(part);
  return !holder || holder->has_value();
}

}  // namespace

Result<> check_no_twin_runs(const Site& site, Purpose purpose) {
  Folders folders;
  std::set<std::string_view> used_machines;
  for (const Part& part : site.parts) {
    if (purpose == Purpose::start && folders.has(part)) used_machines.insert(part.machine->name);
  }
  LocalHosts local;
  std::vector<Attendee> idle;
  for (const Part& part : site.parts) {
    if (part.kind != Kind::node && part.kind != Kind::names) continue;
    if (!used_machines.contains(part.machine->name) && !folders.has(part)) continue;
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
