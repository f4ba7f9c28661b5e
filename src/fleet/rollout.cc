#include "fleet/rollout.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/invariant.h"
#include "fleet/names.h"

namespace perdure::fleet {
namespace {

Revision& mutable_present(Fleet& fleet) { return *fleet.mutable_revisions()->rbegin(); }

std::uint32_t number_of(const Share& share, std::uint32_t count) {
  return share.is_percent() ? count * share.number() / 100 : share.number();
}

void set_count(Fleet& fleet, std::uint32_t count) {
  Plan& plan = *fleet.mutable_plan();
  plan.set_count(count);
  const std::uint32_t frontier = fleet.phase() == Fleet::DONE    ? count
                                 : fleet.phase() == Fleet::FIRST ? present(fleet).policy().first()
                                                                 : plan.frontier();
  plan.set_frontier(std::min(frontier, count));
  mutable_present(fleet).set_count(count);
  fleet.set_reach(std::max(fleet.reach(), count));
  fleet.set_is_settled(false);
}

bool is_proven(const Revision& revision) { return revision.trust() == Revision::PROVEN; }

/// The release of the latest proven revision, or 0.
std::uint64_t proven_release(const Fleet& fleet) {
  const auto latest_first = fleet.revisions() | std::views::reverse;
  const auto found = std::ranges::find_if(latest_first, is_proven);
  return found == latest_first.end() ? 0 : found->release();
}

bool was_rolled_out(const Fleet& fleet, std::uint64_t release) {
  return std::ranges::any_of(fleet.revisions(), [&](const Revision& revision) {
    return revision.release() == release && revision.outcome() == Revision::DONE;
  });
}

/// Rejects the releases that were applied after the one that an undo's copy goes back to, and
/// returns them.
std::set<std::uint64_t> reject_newer(Fleet& fleet, const Revision& copy) {
  std::uint64_t original = copy.copy_of();
  while (const Revision* earlier = find_revision(fleet, original)) {
    if (earlier->copy_of() == 0) break;
    original = earlier->copy_of();
  }
  std::set<std::uint64_t> newer;
  for (const Revision& revision : fleet.revisions()) {
    if (revision.number() > original && revision.copy_of() == 0) newer.insert(revision.release());
  }
  if (!copy.is_chosen() && !fleet.revisions().empty()) newer.insert(present(fleet).release());
  newer.erase(copy.release());
  for (Revision& revision : *fleet.mutable_revisions()) {
    if (newer.contains(revision.release())) revision.set_trust(Revision::REJECTED);
  }
  return newer;
}

/// Of the present revision. While none is proven, the fallback stays the release that most members
/// have, unless that is one of the `undone`.
void begin_rollout(Fleet& fleet, const std::set<std::uint64_t>& undone, std::uint64_t chance) {
  const Revision& revision = present(fleet);
  fleet.set_phase(is_proven(revision) ? Fleet::SPREADING : Fleet::FIRST);
  fleet.clear_failure();
  Plan& plan = *fleet.mutable_plan();
  plan.set_target(revision.release());
  if (const std::uint64_t proven = proven_release(fleet); proven != 0) {
    plan.set_fallback(proven);
  } else if (plan.fallback() == 0 || undone.contains(plan.fallback())) {
    plan.set_fallback(plan.target());
  }
  plan.set_is_proven(is_proven(revision));
  plan.set_frontier(0);
  plan.set_rollout(chance | 1U);
}

/// Nothing passes on from a fleet that is being removed, but the processes that have yet to stop.
void begin_fleet(Fleet& fleet, std::uint64_t chance) {
  Fleet fresh;
  fresh.set_name(fleet.name());
  fresh.set_has_trust(true);
  fresh.set_reach(fleet.reach());
  fresh.set_is_reach_unknown(true);
  *fresh.mutable_commands() = fleet.commands();
  fresh.mutable_plan()->set_fleet(chance | 1U);
  fresh.mutable_plan()->set_follows_removal(fleet.is_removed());
  fleet = std::move(fresh);
}

void drop_oldest(Fleet& fleet) {
  auto& revisions = *fleet.mutable_revisions();
  if (revisions.size() <= revisions_kept) return;
  const bool is_last_proven =
      is_proven(revisions[0]) && std::ranges::count_if(revisions, is_proven) == 1;
  revisions.DeleteSubrange(is_last_proven ? 1 : 0, 1);
}

/// Members that work stay as they are. Those that do not go back to the proven release.
void halt(Fleet& fleet, const std::string& failure, std::uint64_t chance) {
  fleet.set_phase(Fleet::FAILED);
  fleet.set_failure(failure);
  Revision& revision = mutable_present(fleet);
  revision.set_outcome(Revision::FAILED);
  // An undo that fails must not leave the fleet with nothing to go back to.
  if (!is_proven(revision) || std::ranges::count_if(fleet.revisions(), is_proven) > 1)
    revision.set_trust(Revision::REJECTED);
  Plan& plan = *fleet.mutable_plan();
  plan.set_frontier(0);
  plan.set_rollout(chance | 1U);
  if (const std::uint64_t proven = proven_release(fleet); proven != 0) plan.set_fallback(proven);
}

void finish(Fleet& fleet) {
  INVARIANT(fleet.phase() == Fleet::SPREADING && !fleet.is_removed());
  fleet.set_phase(Fleet::DONE);
  mutable_present(fleet).set_outcome(Revision::DONE);
  mutable_present(fleet).set_trust(Revision::PROVEN);
  Plan& plan = *fleet.mutable_plan();
  plan.set_frontier(plan.count());
  plan.set_is_proven(true);
}

bool have_first_passed(const Fleet& fleet, const Report& report) {
  const Plan& plan = fleet.plan();
  // A fleet's first release is all that its members can run, unless it has adopted them.
  if (plan.fallback() == plan.target() && report.outdated() == 0) return true;
  return report.pending() == 0 && report.jobs() >= present(fleet).policy().jobs();
}

void spread(Fleet& fleet, const Report& report) {
  Plan& plan = *fleet.mutable_plan();
  plan.set_fallback(plan.target());
  if (!report.has_next_outdated() && report.pending() == 0) return finish(fleet);
  const std::uint32_t batch =
      std::max(number_of(present(fleet).policy().batch(), plan.count()), 1U);
  if (report.pending() >= batch) return;
  // With no older process left, there is nothing to pace.
  const bool is_paced = report.has_next_outdated() && report.outdated() > 0;
  const std::uint32_t end =
      is_paced ? report.next_outdated() + batch - report.pending() : plan.count();
  plan.set_frontier(std::min(end, plan.count()));
}

}  // namespace

const Revision* find_revision(const Fleet& fleet, std::uint64_t number) {
  const auto found = std::ranges::find(fleet.revisions(), number, &Revision::number);
  return found == fleet.revisions().end() ? nullptr : &*found;
}

void add_revision(Fleet& fleet, Revision revision, std::uint64_t chance) {
  const bool is_first = fleet.revisions().empty() || fleet.is_removed();
  const bool is_copy = revision.copy_of() != 0;
  INVARIANT(!is_first || !is_copy);
  if (is_first) begin_fleet(fleet, chance);
  const bool goes_on = !is_first && revision.release() == fleet.plan().target() &&
                       fleet.phase() != Fleet::FAILED && (!is_copy || fleet.phase() == Fleet::DONE);
  const std::uint64_t proven = proven_release(fleet);
  const bool is_trusted =
      revision.release() == proven || (is_copy && was_rolled_out(fleet, revision.release()));
  revision.set_number(is_first ? 1 : present(fleet).number() + 1);
  revision.set_outcome(goes_on ? present(fleet).outcome() : Revision::ROLLING);
  revision.set_trust(is_trusted ? Revision::PROVEN : Revision::UNTRIED);
  std::set<std::uint64_t> undone;
  if (is_copy && (is_trusted || proven == 0)) undone = reject_newer(fleet, revision);
  if (!is_first && is_rolling(fleet)) mutable_present(fleet).set_outcome(Revision::OVERTAKEN);
  *fleet.add_revisions() = revision;
  if (!goes_on) begin_rollout(fleet, undone, chance);
  if (fleet.phase() == Fleet::DONE) fleet.clear_failure();
  fleet.mutable_plan()->set_watch_ns(revision.policy().watch_ns());
  fleet.mutable_plan()->set_kill_after_ns(revision.policy().kill_after_ns());
  fleet.set_is_scaled(false);
  set_count(fleet, revision.count());
  drop_oldest(fleet);
}

void renew(Fleet& fleet, std::uint64_t chance) {
  if (fleet.phase() == Fleet::DONE) fleet.mutable_plan()->set_rollout(chance | 1U);
  // An accepted loss may have taken any shard back to an earlier plan.
  doubt_reach(fleet);
}

void scale(Fleet& fleet, std::uint32_t count) {
  set_count(fleet, count);
  fleet.set_is_scaled(true);
}

void remove(Fleet& fleet) {
  scale(fleet, 0);
  if (is_rolling(fleet)) mutable_present(fleet).set_outcome(Revision::OVERTAKEN);
  fleet.set_is_removed(true);
}

void doubt_reach(Fleet& fleet) {
  fleet.set_is_reach_unknown(true);
  fleet.set_is_settled(false);
}

const Revision* last_good_revision(const Fleet& fleet) {
  const Revision* untried = nullptr;
  for (const Revision& revision : fleet.revisions() | std::views::reverse | std::views::drop(1)) {
    if (is_proven(revision)) return &revision;
    if (untried == nullptr && revision.trust() == Revision::UNTRIED) untried = &revision;
  }
  return untried;
}

bool repeats_undo(const Fleet& fleet, std::uint64_t number) {
  const Revision& revision = present(fleet);
  if (revision.copy_of() == 0 || revision.outcome() == Revision::FAILED) return false;
  return number == 0 ? !revision.is_chosen() : number == revision.copy_of();
}

Revision copy_of(const Fleet& fleet, const Revision& earlier, bool is_chosen) {
  Revision copy = earlier;
  copy.set_copy_of(earlier.number());
  copy.set_is_chosen(is_chosen);
  if (fleet.is_scaled()) copy.set_count(fleet.plan().count());
  return copy;
}

void derive_trust(Fleet& fleet) {
  auto revisions = std::exchange(*fleet.mutable_revisions(), {});
  for (Revision& revision : revisions) {
    const bool is_copy = revision.copy_of() != 0;
    const bool is_done = revision.outcome() == Revision::DONE;
    const bool is_trusted = is_done || (is_copy && was_rolled_out(fleet, revision.release()));
    if (is_copy && is_trusted) reject_newer(fleet, revision);
    revision.set_trust(revision.outcome() == Revision::FAILED ? Revision::REJECTED
                       : is_trusted                           ? Revision::PROVEN
                                                              : Revision::UNTRIED);
    *fleet.add_revisions() = std::move(revision);
  }
  // The revision that proved it may have been dropped.
  for (Revision& revision : *fleet.mutable_revisions() | std::views::reverse) {
    if (revision.release() == fleet.old_proven() && proven_release(fleet) != fleet.old_proven())
      revision.set_trust(Revision::PROVEN);
  }
  fleet.clear_old_proven();
  fleet.set_has_trust(true);
}

void advance(Fleet& fleet, const Report& report, std::uint64_t chance) {
  const bool has_no_surplus = report.silent() == 0 && report.stopping() == 0;
  if (has_no_surplus) fleet.clear_is_reach_unknown();
  if (!is_rolling(fleet)) {
    if (!has_no_surplus) return;
    fleet.set_reach(fleet.plan().count());
    return fleet.set_is_settled(true);
  }
  const bool is_first = fleet.phase() == Fleet::FIRST;
  const bool protects = is_first && (proven_release(fleet) != 0 || report.outdated() > 0);
  const std::uint32_t allowed =
      protects ? 0 : number_of(present(fleet).policy().failures(), fleet.plan().count());
  if (report.failures() > allowed) return halt(fleet, report.failure(), chance);
  if (report.silent() > report.silent_beyond()) return;
  if (is_first && !have_first_passed(fleet, report)) return;
  fleet.set_phase(Fleet::SPREADING);
  spread(fleet, report);
}

}  // namespace perdure::fleet
