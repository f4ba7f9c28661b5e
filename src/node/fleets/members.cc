#include "node/fleets/members.h"

#include <ranges>

#include "fleet/names.h"
#include "node/restart_policy.h"

namespace perdure::node {
namespace {

using fleet::Member;
using fleet::Step;
using process::History;
using process::Standing;
using process::Upgrade;

constexpr std::string_view slice_prefix = "slice/";
constexpr std::string_view shelf_kind = "stock";
/// So that a new owner first resumes what there is.
constexpr Duration first_review_after = 2s;
constexpr Duration review_every = 250ms;
/// In one review, so that the loop is not held up.
constexpr int steps_max = 256;
/// Until then, its note keeps out any older plan that was held up on its way.
constexpr Duration empty_kept_for = 10min;

Member::State state_of(const Process& process) {
  using State = Member::State;
  const History& history = process.history();
  if (process.state() >= Standing::REMOVED) return State::absent;
  if (process.is_dormant() || process.remains().is_ending()) return State::changing;
  switch (process.state()) {
    case Standing::RUNNING:
      if (process.is_killed()) return State::changing;
      return process.live() != nullptr ? State::running : State::starting;
    case Standing::PAUSED:
      return awaits_restart(history) ? State::restarting : State::paused;
    case Standing::PARKED:
      return history.is_at(Upgrade::WATCHED) ? State::changing : State::parked;
    default:
      return history.is_unpacked() || process.is_unsealed() || is_restart_due(history) ||
                     history.is_at(Upgrade::WATCHED)
                 ? State::changing
                 : State::exited;
  }
}

Member::Upgrade stage_of(const Upgrade& upgrade) {
  switch (upgrade.stage()) {
    case Upgrade::ASKED:
      return Member::Upgrade::asked;
    case Upgrade::WATCHED:
      return Member::Upgrade::watched;
    case Upgrade::DONE:
      return Member::Upgrade::done;
    case Upgrade::FAILED:
      return upgrade.failure().empty() || Upgrades::was_abandoned(upgrade)
                 ? Member::Upgrade::none
                 : Member::Upgrade::failed;
    default:
      return Member::Upgrade::none;
  }
}

std::string failure_of(const History& history, const Member& member) {
  const Standing& standing = history.standing();
  if (member.state == Member::State::parked) return "it is parked: " + standing.reason();
  if (member.state == Member::State::restarting) return "it is paused " + standing.reason();
  if (member.state == Member::State::exited && !member.has_succeeded && !member.is_killed)
    return fmt::format("it has exited with status {}", standing.exit_status());
  return history.failures_in_a_row() > 0 ? "it has failed, and has been restarted" : "";
}

}  // namespace

Members::Members(process::Facilities& facilities, Shard& shard, std::string fleet, Task on_empty)
    : facilities_(facilities),
      shard_(shard),
      fleet_(std::move(fleet)),
      shelf_(shard.notes(), shelf_kind, fleet_),
      on_empty_(std::move(on_empty)) {
  const std::string key = std::string(slice_prefix) + fleet_;
  if (shard_.notes().find(key) != nullptr)
    slice_ = fleet::read_note<fleet::Slice>(shard_.notes(), key);
  review_all(first_review_after);
}

std::set<std::string> Members::fleets_in(const process::Notes& notes) {
  std::set<std::string> fleets = fleet::Shelf::fleets_in(notes, shelf_kind);
  for (const std::string& key : notes.keys(slice_prefix))
    fleets.insert(key.substr(slice_prefix.size()));
  return fleets;
}

fleet::Reply Members::converge(const fleet::Slice& slice) {
  fleet::Reply reply;
  const fleet::Plan& next = slice.plan();
  if (std::pair(next.ballot(), next.index()) > std::pair(plan().ballot(), plan().index())) {
    std::set<std::uint64_t> needed;
    for (std::uint32_t index = slice.first(); index < next.count(); index += slice.stride())
      needed.insert(fleet::wanted_release(next, index));
    for (const std::uint64_t release : needed) {
      if (shelf_.find(release) != nullptr) continue;
      reply.set_lacks(release);
      return reply;
    }
    slice_ = slice;
    shard_.notes().put(std::string(slice_prefix) + fleet_, slice_.SerializeAsString());
    if (!needed.empty()) needed.insert({next.target(), next.fallback()});
    shelf_.keep_only(needed);
    review_all({});
  }
  for (const std::uint32_t index : indexes())
    fleet::add_to(*reply.mutable_report(), plan(), fleet_, index, look_at(index));
  return reply;
}

std::vector<std::uint32_t> Members::indexes() const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = slice_.first(); has(index); index += slice_.stride())
    indexes.push_back(index);
  const std::string prefix = fleet_ + "-";
  const auto& named = shard_.named();
  for (auto at = named.lower_bound(prefix); at != named.end() && at->first.starts_with(prefix);
       ++at) {
    const std::optional<fleet::MemberName> name = fleet::parse_member_name(at->first);
    if (name && name->fleet == fleet_ && !has(name->index)) indexes.push_back(name->index);
  }
  return indexes;
}

Process* Members::find(std::uint32_t index) const {
  const auto found = shard_.named().find(fleet::member_name(fleet_, index));
  return found == shard_.named().end() ? nullptr : found->second;
}

Member Members::look_at(std::uint32_t index) const {
  const Process* process = find(index);
  if (process == nullptr || state_of(*process) == Member::State::absent) return {};
  const History& history = process->history();
  const Upgrade& upgrade = history.upgrade();
  const process::Life* life = process->live();
  const Instant now = facilities_.loop.now();
  const auto asked = asked_at_.find(index);
  Member member{
      .state = state_of(*process),
      .release = history.spec().membership().release(),
      .rollout = history.spec().membership().rollout(),
      .has_yet_to_begin = process->life() == nullptr && history.checkpoint().count() == 0 &&
                          history.batches().empty(),
      .is_young =
          life != nullptr && now - process->restarts().life_began() < Duration(plan().watch_ns()),
      .has_succeeded = history.standing().exit_status() == 0 || history.standing().has_succeeded(),
      .is_killed = history.is_killed(),
      .jobs = life != nullptr ? life->takes().acknowledged()
                              : history.checkpoint().messages_acknowledged(),
      .upgrade = stage_of(upgrade),
      .upgrade_mark = upgrade.rollout(),
      .is_stop = upgrade.is_stop(),
      .upgrade_failure = upgrade.failure(),
      .is_overdue = plan().kill_after_ns() > 0 && asked != asked_at_.end() &&
                    now - asked->second >= Duration(plan().kill_after_ns())};
  member.failure = failure_of(history, member);
  return member;
}

void Members::review_all(Duration delay) {
  expiry_ = {};
  review_ = facilities_.loop.after(delay, [this] {
    std::ranges::copy(indexes(), std::inserter(open_, open_.end()));
    review_open();
  });
}

void Members::review_soon(std::uint32_t index) {
  open_.insert(index);
  if (!review_) review_ = facilities_.loop.after({}, [this] { review_open(); });
}

void Members::review_open() {
  int steps = 0;
  std::erase_if(open_, [&](std::uint32_t index) {
    if (shard_.is_quiesced() || steps == steps_max) return false;
    const Step step = step_of(index);
    if (step == Step::none) {
      asked_at_.erase(index);
      return true;
    }
    if (step != Step::wait) ++steps;
    take(step, index);
    return false;
  });
  review_ =
      open_.empty() ? Hold() : facilities_.loop.after(review_every, [this] { review_open(); });
  if (!open_.empty() || has(slice_.first())) {
    expiry_ = {};
  } else if (!expiry_) {
    expiry_ = facilities_.loop.after(empty_kept_for, [this] {
      shard_.notes().erase(std::string(slice_prefix) + fleet_);
      shelf_.keep_only({});
      std::exchange(on_empty_, nullptr)();
    });
  }
}

Step Members::step_of(std::uint32_t index) const {
  // One that has been stocked, and has had no plan yet.
  if (!slice_.has_plan()) return Step::none;
  const fleet::Release* wanted = shelf_.find(fleet::wanted_release(plan(), index));
  return fleet::next_step(plan(), index, look_at(index), has(index) && wanted->restarts_always());
}

void Members::take(Step step, std::uint32_t index) {
  Process* process = find(index);
  if (step == Step::wait) {
    const bool is_asked = process->history().is_at(Upgrade::ASKED) &&
                          process->state() == Standing::RUNNING && process->live() != nullptr;
    if (!is_asked) asked_at_.erase(index);
    if (is_asked) asked_at_.try_emplace(index, facilities_.loop.now());
    return;
  }
  // One whose stop has met an obstacle is asked again, and its time runs on.
  if (step != Step::ask_to_stop) asked_at_.erase(index);
  if (process != nullptr) process->wake();
  switch (step) {
    case Step::restart:
      if (!process->history().has_its_program()) return start(index, process);
      return shard_.restart(draw_id(),
                            base_after_failure(process->history(), facilities_.loop.random()));
    case Step::start:
      return start(index, process);
    case Step::ask_to_upgrade:
    case Step::ask_to_stop:
      return ask(*process, index, step == Step::ask_to_stop);
    case Step::withdraw:
      return shard_.upgrades().on_input(*process, UpgradeInput::withdrawal);
    case Step::abandon_watch:
      return shard_.upgrades().abandon_watch(*process);
    case Step::kill:
      process->report("its fleet kills it, since it has reached no upgrade point");
      return process->kill();
    default:
      return;
  }
}

outside::Spec Members::spec_of(std::uint32_t index) const {
  const fleet::Release& release = *shelf_.find(fleet::wanted_release(plan(), index));
  outside::Spec spec = fleet::spec_of_member(release.spec(), fleet_, index);
  spec.mutable_membership()->set_release(release.id());
  spec.mutable_membership()->set_rollout(plan().rollout());
  return spec;
}

void Members::start(std::uint32_t index, Process* earlier) {
  if (shard_.log().room().reported().bytes == 0) return;
  if (earlier == nullptr || earlier->state() != Standing::ENDED)
    return shard_.create(draw_id(), process::first_base(spec_of(index)));
  const History& history = earlier->history();
  process::Base base = history.restarted(spec_of(index));
  if (history.upgrade().is_stop()) base.set_restarts(history.restarts());
  // A command that was meant for the earlier one, such as its kill, must not reach this one.
  base.clear_origin();
  base.clear_launch();
  // A failure is still the rollout's to hear of.
  if (!history.is_at(Upgrade::FAILED)) base.clear_upgrade();
  shard_.adopt(History::create(shard_.log(), draw_id(), std::move(base)));
}

void Members::ask(Process& process, std::uint32_t index, bool is_stop) {
  Upgrade upgrade;
  upgrade.set_is_stop(is_stop);
  if (!is_stop) {
    upgrade.set_rollout(fleet::mark_of(plan(), fleet::wanted_release(plan(), index)));
    upgrade.set_successor(draw_id().bytes());
    upgrade.set_watch_ns(plan().watch_ns());
    *upgrade.mutable_spec() = spec_of(index);
  }
  shard_.upgrades().on_input(process, UpgradeInput::request, std::move(upgrade));
}

ProcessId Members::draw_id() const {
  return {facilities_.loop.random(), facilities_.loop.random()};
}

}  // namespace perdure::node
