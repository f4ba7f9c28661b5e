#include "node/fleets/members.h"

#include <ranges>

#include "calls/channel.h"
#include "fleet/names.h"
#include "node/restart_policy.h"
#include "node/watching/diagnosis.h"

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
      return upgrade.failure().empty() || upgrade.is_superseded() ? Member::Upgrade::none
                                                                  : Member::Upgrade::failed;
    default:
      return Member::Upgrade::none;
  }
}

bool may_hold_job(const Process& process) {
  if (process.live() != nullptr) return process.live()->takes().held() > 0;
  return process.history().checkpoint().messages_held() > 0 || !process.history().batches().empty();
}

/// Otherwise a surplus member would run again as soon as its leftovers had room.
void forbid_restart(History& history) {
  if (!is_restart_held_up(history)) return;
  history.mark_killed();
  history.append(history.standing());
}

/// Of one that runs: by its node, or by a server that is down or has lost its database.
bool is_held_up(const Process& process) {
  const auto is_down = [&](const std::string& server) {
    calls::Client& client = process.facilities().client;
    const auto state = client.state_of(server);
    if (!state.trouble.empty()) return !state.is_retired;
    return client.channel_to(server).keeps_waiting(process.history().id(), review_every);
  };
  return process.live()->is_kept_waiting() || process.live()->page_wait() ||
         std::ranges::any_of(servers_awaited(*process.live()), is_down);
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
    adopt(fleet::adopted_below(slice_, slice), next.fleet());
    slice_ = slice;
    shard_.notes().put(std::string(slice_prefix) + fleet_, slice_.SerializeAsString());
    if (!needed.empty()) needed.insert({next.target(), next.fallback()});
    shelf_.keep_only(needed);
    if (next.is_proven()) watches_.clear();
    review_all({});
  }
  for (const std::uint32_t index : indexes())
    fleet::add_to(*reply.mutable_report(), plan(), fleet_, index, look_at(index));
  return reply;
}

void Members::for_each_process(const std::function<void(std::uint32_t, Process&)>& visit) const {
  const std::string prefix = fleet_ + "-";
  const auto& named = shard_.named();
  for (auto at = named.lower_bound(prefix); at != named.end() && at->first.starts_with(prefix);
       ++at) {
    const std::optional<fleet::MemberName> name = fleet::parse_member_name(at->first);
    if (name && name->fleet == fleet_) visit(name->index, *at->second);
  }
}

void Members::adopt(std::uint32_t below, std::uint64_t fleet) {
  for_each_process([&](std::uint32_t index, Process& process) {
    History& history = process.history();
    if (index < below && process.state() < Standing::REMOVED && !history.spec().has_membership())
      history.join_fleet(fleet);
  });
}

std::uint32_t Members::count_dead() const {
  std::uint32_t dead = 0;
  for_each_process([&](std::uint32_t index, const Process& process) {
    if (has(index) && process.has_ended() && fleet::is_dead(look_at(index))) ++dead;
  });
  return dead;
}

std::vector<std::uint32_t> Members::indexes() const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = slice_.first(); has(index); index += slice_.stride())
    indexes.push_back(index);
  for_each_process([&](std::uint32_t index, const Process&) {
    if (!has(index)) indexes.push_back(index);
  });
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
  const outside::Membership& membership = history.spec().membership();
  const fleet::Release* wanted = has(index) ? &wanted_release(index) : nullptr;
  const UpgradePhase phase = shard_.upgrades().phase_of(*process);
  const auto wait = waits_.find(index);
  const auto watched = watches_.find(index);
  // A process of release 0.4.0 does not say so itself.
  const fleet::Release* own = shelf_.find(membership.release());
  const bool must_run = own != nullptr && own->restarts_always() && !upgrade.is_stop();
  Member member{
      .state = state_of(*process),
      .fleet = history.spec().has_membership() ? std::optional(membership.fleet()) : std::nullopt,
      .release = membership.release(),
      .rollout = membership.rollout(),
      .has_yet_to_begin = process->life() == nullptr && history.checkpoint().count() == 0 &&
                          history.batches().empty(),
      .is_young = watched == watches_.end() || watched->second.passed != history.id(),
      .keeps_earlier_limits = history.has_earlier_retention(),
      .holds_job_on_trial = phase == UpgradePhase::on_trial && may_hold_job(*process),
      .is_unreachable = process->published() != nullptr && !process->published()->listener(),
      .has_succeeded = ending_of(history) == Ending::finished && !must_run,
      .is_killed = history.is_killed(),
      .restarts_always = wanted != nullptr && wanted->restarts_always(),
      .lacks_room = wanted != nullptr && (process->has_ended() || own != wanted) &&
                    lacks_room_for_leftovers(history, wanted->spec()),
      .jobs = life != nullptr ? life->takes().acknowledged()
                              : history.checkpoint().messages_acknowledged(),
      .upgrade = stage_of(upgrade),
      .upgrade_mark = upgrade.rollout(),
      .is_stop = upgrade.is_stop(),
      .upgrade_failure = upgrade.failure(),
      .is_at_point = phase == UpgradePhase::held,
      .is_overdue = plan().kill_after_ns() > 0 && wait != waits_.end() &&
                    wait->second.counted(*process) >= Duration(plan().kill_after_ns())};
  member.failure = failure_of(history, member);
  return member;
}

Duration Members::PointWait::counted(const Process& process) const {
  // A point that has met an obstacle did not count, but the writes made before it still do.
  const auto is_write = [](const process::Call& call) {
    return call.has_effect() && !call.is_take();
  };
  const bool was_in_vain = process.history().is_at(Upgrade::FAILED) && process.live() != nullptr &&
                           !process.live()->dispatcher().table().has_unanswered(is_write);
  return elsewhere + (was_in_vain ? at_point : Duration{});
}

void Members::follow_wait(std::uint32_t index, const Member& member) {
  const bool is_awaited = member.upgrade == Member::Upgrade::asked || member.holds_job_on_trial;
  if (plan().kill_after_ns() == 0 || member.state != Member::State::running || !is_awaited) {
    waits_.erase(index);
    return;
  }
  facilities_.running_clock.watch_for(2 * review_every);
  const io::RunningClock::Time now = facilities_.running_clock.now();
  PointWait& wait = waits_.try_emplace(index, PointWait{.looked_at = now}).first->second;
  const Duration passed = now - std::exchange(wait.looked_at, now);
  if (member.is_at_point) {
    wait.at_point += passed;
  } else if (!is_held_up(*find(index))) {
    wait.elsewhere += passed;
  }
}

void Members::follow_watch(std::uint32_t index, const Member& member) {
  if (!fleet::is_timed(plan(), member) || !member.is_young) return;
  const Process& process = *find(index);
  Watched& watched = watches_[index];
  if (watched.watch.has_passed(process, Duration(plan().watch_ns())))
    watched.passed = process.history().id();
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
    if (shard_.is_quiesced()) waits_.erase(index);
    if (shard_.is_quiesced() || steps == steps_max) return false;
    // One that has been stocked, and has had no plan yet.
    if (!slice_.has_plan()) return true;
    const Member member = look_at(index);
    if (fleet::has_passed(plan(), member) && find(index)->history().drop_earlier_retention())
      find(index)->wake();
    const Step step = fleet::next_step(plan(), index, member);
    if (step == Step::wait) {
      follow_wait(index, member);
      follow_watch(index, member);
      return false;
    }
    // One whose stop has met an obstacle is asked again, and its time runs on.
    if (step != Step::ask_to_stop) waits_.erase(index);
    if (step == Step::none) {
      if (!has(index) && member.fleet) forbid_restart(find(index)->history());
      return true;
    }
    ++steps;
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

void Members::take(Step step, std::uint32_t index) {
  Process* process = find(index);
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
    case Step::supersede:
      return shard_.upgrades().on_input(*process, UpgradeInput::superseded);
    case Step::kill:
      return shard_.upgrades().on_input(*process, UpgradeInput::overdue);
    default:
      return;
  }
}

const fleet::Release& Members::wanted_release(std::uint32_t index) const {
  const fleet::Release* release = shelf_.find(fleet::wanted_release(plan(), index));
  INVARIANT(release != nullptr);
  return *release;
}

outside::Spec Members::spec_of(std::uint32_t index) const {
  const fleet::Release& release = wanted_release(index);
  outside::Spec spec = fleet::spec_of_member(release.spec(), fleet_, index);
  outside::Membership& membership = *spec.mutable_membership();
  membership.set_fleet(plan().fleet());
  membership.set_release(release.id());
  membership.set_rollout(plan().rollout());
  membership.set_restarts_always(release.restarts_always());
  return spec;
}

void Members::start(std::uint32_t index, Process* earlier) {
  if (shard_.log().room().reported().bytes == 0) return;
  if (earlier == nullptr || earlier->state() == Standing::PURGED)
    return shard_.create(draw_id(), process::first_base(spec_of(index)));
  const History& history = earlier->history();
  if (earlier->state() == Standing::REMOVED)
    return shard_.create(draw_id(), history.first_base_with_limits(spec_of(index)));
  process::Base base = history.restarted(spec_of(index));
  history.upgrade().is_stop() ? base.set_restarts(history.restarts()) : history.pass_size_to(base);
  // A command that was meant for the earlier one, such as its kill, must not reach this one.
  base.clear_origin();
  base.set_output_origin(history.output_origin());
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
