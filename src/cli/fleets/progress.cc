#include "cli/fleets/progress.h"

#include <fmt/ranges.h>

#include <thread>

#include "base/seconds.h"
#include "fleet/rollout.h"
#include "fleet/state.h"
#include "remote/words.h"

namespace perdure::cli {
namespace {

constexpr Duration look_every = 100ms;

/// True once there is no more to wait for.
Result<bool> judge(const fleet::Reply& shown, const std::string& name, Goal goal) {
  const fleet::Fleet& fleet = shown.fleet();
  const bool is_live = shown.has_fleet() && !fleet.is_removed();
  if (goal.kind == Goal::removal) {
    if (is_live) return fail(ESTALE, "{} has been applied again meanwhile", name);
    return !shown.has_fleet();
  }
  if (!is_live) return fail(ESTALE, "{} has been removed meanwhile", name);
  const fleet::Report& report = shown.report();
  const bool is_at_rest = report.silent() + report.starting() + report.stopping() == 0;
  if (goal.kind == Goal::count) return is_at_rest;
  const std::uint64_t revision = goal.revision;
  const std::uint64_t latest = fleet::present(fleet).number();
  const fleet::Revision* own = fleet::find_revision(fleet, revision);
  if (own != nullptr && own->outcome() == fleet::Revision::FAILED)
    return fail(ECANCELED, "{}: {}", name, fmt::join(remarks_on(shown), "\n"));
  if (latest != revision)
    return fail(ESTALE, "{}: revision {} has taken the place of {}", name, latest, revision);
  return is_at_rest && report.pending() == 0 && fleet.phase() == fleet::Fleet::DONE;
}

}  // namespace

std::string state_of(const fleet::Reply& shown) {
  return fleet::state_of(shown.fleet(), shown.report());
}

std::vector<std::string> remarks_on(const fleet::Reply& shown) {
  const fleet::Fleet& fleet = shown.fleet();
  const fleet::Report& report = shown.report();
  const fleet::Revision& revision = fleet::present(fleet);
  std::vector<std::string> remarks;
  if (fleet.phase() == fleet::Fleet::FAILED) {
    remarks.push_back(
        fmt::format("revision {} has failed: {}", revision.number(), fleet.failure()));
    remarks.push_back(
        fleet::last_good_revision(fleet) == nullptr
            ? "`perdure apply` tries again"
            : fmt::format("`perdure fleet undo {}` goes back, and `perdure apply` tries again",
                          fleet.name()));
  } else if (!fleet.failure().empty()) {
    remarks.push_back(fleet.failure());
    remarks.push_back(fmt::format("auto_undo has gone back to revision {}", revision.copy_of()));
  }
  if (state_of(shown) == "degraded" && !report.failure().empty())
    remarks.push_back(report.failure());
  if (!report.ailment().empty()) remarks.push_back(report.ailment());
  if (report.silent() > 0)
    remarks.push_back(
        fmt::format("{} shards have not reported: {}", report.silent(), report.trouble()));
  if (fleet.phase() == fleet::Fleet::FIRST && !fleet.is_removed() && report.pending() == 0 &&
      report.silent() == 0 && report.jobs() < revision.policy().jobs()) {
    remarks.push_back(fmt::format("its first processes have finished {} of {} jobs", report.jobs(),
                                  revision.policy().jobs()));
  }
  if (!report.wait().empty()) remarks.push_back(report.wait());
  for (std::string& remark : remarks) remark = remote::as_one_line(remark);
  return remarks;
}

void add_wait_options(CLI::App& command, WaitOptions& options) {
  auto* wait = command.add_flag(
      "-w,--wait", options.waits,
      "Wait until the site has carried out the change. Exit with 1 if a rollout fails");
  command
      .add_option("--timeout", options.timeout_s,
                  "Stop waiting after this many seconds. The site still carries out the change")
      ->type_name("SECONDS")
      ->needs(wait);
}

Result<> await_fleet(HomeShard& home, const std::string& name, Goal goal,
                     const WaitOptions& options) {
  if (!options.waits) return {};
  std::ignore = std::fflush(stdout);
  if (!options.timeout_s) home.site().be_patient();
  Progress progress;
  const io::Loop& loop = home.site().loop();
  for (const Instant start = loop.now();; std::this_thread::sleep_for(look_every)) {
    const fleet::Reply shown = TRY(home.show(name, true));
    if (TRY(judge(shown, name, goal))) return {};
    std::vector<std::string> parts = remarks_on(shown);
    parts.insert(parts.begin(),
                 fmt::format("{} is {}, with {} of {} up to date", name, state_of(shown),
                             shown.report().current(), shown.fleet().plan().count()));
    const std::string text = fmt::format("{}", fmt::join(parts, "; "));
    if (options.timeout_s && loop.now() - start >= from_seconds(*options.timeout_s))
      return fail(ETIMEDOUT, "after {:g} s, {}", *options.timeout_s, text);
    progress.show(text);
  }
}

}  // namespace perdure::cli
