#include "fleet/rollout.h"

#include <algorithm>
#include <ranges>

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

void begin_rollout(Fleet& fleet, std::uint64_t chance) {
  const Revision& revision = present(fleet);
  const auto proves = [&](const Revision& other) {
    return other.release() == revision.release() && other.outcome() == Revision::DONE;
  };
  if (revision.copy_of() != 0 && std::ranges::any_of(fleet.revisions(), proves))
    fleet.set_proven(revision.release());
  const bool is_proven = fleet.proven() == revision.release();
  fleet.set_phase(is_proven ? Fleet::SPREADING : Fleet::FIRST);
  fleet.clear_failure();
  Plan& plan = *fleet.mutable_plan();
  plan.set_target(revision.release());
  plan.set_fallback(fleet.proven() != 0 ? fleet.proven() : revision.release());
  plan.set_is_proven(is_proven);
  plan.set_frontier(0);
  plan.set_rollout(chance | 1U);
}

void drop_oldest(Fleet& fleet) {
  auto& revisions = *fleet.mutable_revisions();
  if (revisions.size() <= revisions_kept) return;
  const bool is_last_of_proven =
      revisions[0].release() == fleet.proven() &&
      std::ranges::count(revisions, fleet.proven(), &Revision::release) == 1;
  revisions.DeleteSubrange(is_last_of_proven ? 1 : 0, 1);
}

/// Members that work stay as they are. Those that do not go back to the proven release.
void halt(Fleet& fleet, const std::string& failure, std::uint64_t chance) {
  fleet.set_phase(Fleet::FAILED);
  fleet.set_failure(failure);
  mutable_present(fleet).set_outcome(Revision::FAILED);
  Plan& plan = *fleet.mutable_plan();
  plan.set_frontier(0);
  plan.set_rollout(chance | 1U);
  if (fleet.proven() != 0) plan.set_fallback(fleet.proven());
}

void finish(Fleet& fleet) {
  fleet.set_phase(Fleet::DONE);
  fleet.set_proven(fleet.plan().target());
  mutable_present(fleet).set_outcome(Revision::DONE);
  Plan& plan = *fleet.mutable_plan();
  plan.set_frontier(plan.count());
  plan.set_is_proven(true);
}

bool have_first_passed(const Fleet& fleet, const Report& report) {
  const Plan& plan = fleet.plan();
  // There is nothing that works to protect from it.
  if (fleet.is_removed() || (plan.fallback() == plan.target() && report.outdated() == 0))
    return true;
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

void add_revision(Fleet& fleet, Revision revision, std::uint64_t chance) {
  const bool is_first = fleet.revisions().empty();
  const bool goes_on = !is_first && revision.release() == fleet.plan().target() &&
                       fleet.phase() != Fleet::FAILED &&
                       (revision.copy_of() == 0 || fleet.phase() == Fleet::DONE);
  revision.set_number(is_first ? 1 : present(fleet).number() + 1);
  revision.set_outcome(goes_on ? present(fleet).outcome() : Revision::ROLLING);
  if (!is_first && is_rolling(fleet)) mutable_present(fleet).set_outcome(Revision::OVERTAKEN);
  *fleet.add_revisions() = revision;
  if (!goes_on) begin_rollout(fleet, chance);
  if (fleet.phase() == Fleet::DONE) fleet.clear_failure();
  fleet.mutable_plan()->set_watch_ns(revision.policy().watch_ns());
  fleet.mutable_plan()->set_kill_after_ns(revision.policy().kill_after_ns());
  fleet.set_is_scaled(false);
  fleet.set_is_removed(false);
  set_count(fleet, revision.count());
  drop_oldest(fleet);
}

void renew(Fleet& fleet, std::uint64_t chance) {
  if (fleet.phase() == Fleet::DONE) fleet.mutable_plan()->set_rollout(chance | 1U);
  fleet.set_is_settled(false);
}

void scale(Fleet& fleet, std::uint32_t count) {
  set_count(fleet, count);
  fleet.set_is_scaled(true);
}

const Revision* last_good_revision(const Fleet& fleet) {
  const Revision* not_failed = nullptr;
  for (const Revision& revision : fleet.revisions() | std::views::reverse | std::views::drop(1)) {
    if (revision.outcome() == Revision::DONE) return &revision;
    if (not_failed == nullptr && revision.outcome() != Revision::FAILED) not_failed = &revision;
  }
  return not_failed;
}

Revision copy_of(const Fleet& fleet, const Revision& earlier) {
  Revision copy = earlier;
  copy.set_copy_of(earlier.number());
  if (fleet.is_scaled()) copy.set_count(fleet.plan().count());
  return copy;
}

void advance(Fleet& fleet, const Report& report, std::uint64_t chance) {
  if (!is_rolling(fleet)) {
    if (report.silent() > 0 || report.stopping() > 0) return;
    fleet.set_reach(fleet.plan().count());
    return fleet.set_is_settled(true);
  }
  const bool is_first = fleet.phase() == Fleet::FIRST;
  const bool protects = is_first && (fleet.proven() != 0 || report.outdated() > 0);
  const std::uint32_t allowed =
      protects ? 0 : number_of(present(fleet).policy().failures(), fleet.plan().count());
  if (report.failures() > allowed) return halt(fleet, report.failure(), chance);
  if (report.silent() > 0 || (is_first && !have_first_passed(fleet, report))) return;
  fleet.set_phase(Fleet::SPREADING);
  spread(fleet, report);
}

}  // namespace perdure::fleet
