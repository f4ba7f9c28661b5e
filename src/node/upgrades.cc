#include "node/upgrades.h"

#include <sysexits.h>

#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "base/invariant.h"
#include "node/restart_policy.h"
#include "node/shard.h"
#include "outside/leftovers.h"
#include "process/history/leftovers.h"

namespace perdure::node {
namespace {

using process::History;
using process::Standing;
using process::Upgrade;

/// For a program to act on an answer that came after the end of its watch.
constexpr Duration extension_min = 500ms;
/// A watched process is reviewed at each tick, so a longer gap is a stall of the node.
constexpr Duration review_gap_max = 500ms;
/// A program that waits for the host without a break must pass too.
constexpr Duration loading_max = 1min;

constexpr std::string_view early_end = "its first process had ended with status ";
constexpr const char* abandoned = "another upgrade has taken its place";

int early_status_of(const Process& process) {
  return process.live() != nullptr ? process.live()->early_status() : 0;
}

/// Of one that has yet to end.
std::string reason_for_failure(const Process& process) {
  const int status = early_status_of(process);
  return status == 0 ? process.history().standing().reason()
                     : fmt::format("{}{}", early_end, status);
}

std::string failure_of(const Process& process) {
  const Standing& standing = process.history().standing();
  const std::string& reason = standing.reason();
  if (const int status = early_status_of(process); status != 0) {
    return fmt::format("the new program exited with status {}", status);
  }
  // Its own status is that of the kill which ended its children.
  if (reason.starts_with(early_end)) {
    return "the new program exited with status " + reason.substr(early_end.size());
  }
  if (standing.state() == Standing::PARKED) return "the new program was parked: " + reason;
  return fmt::format("the new program exited with status {}{}", standing.exit_status(),
                     reason.empty() ? "" : fmt::format(" ({})", reason));
}

/// `news` has the fields that the new stage adds.
void record(History& history, Upgrade::Stage stage, std::string failure = {},
            const Upgrade& news = {}) {
  Upgrade moved = history.upgrade();
  moved.MergeFrom(news);
  moved.set_stage(stage);
  moved.set_failure(std::move(failure));
  if (stage != Upgrade::ASKED && stage != Upgrade::REACHED) moved.clear_spec();
  history.append(std::move(moved));
}

process::Checkpoint remains_at_point(const History& history) {
  process::Checkpoint remains = history.remains();
  // What nobody has vouched for is judged as at an exit.
  if (!history.checkpoint().takers_have_ended()) {
    remains.mutable_parting()->set_manner(calls::Parting::UPGRADED);
  }
  return remains;
}

void end_at_point(Process& process) {
  History& history = process.history();
  process::Checkpoint remains = remains_at_point(history);
  for (process::Stream& stream : *remains.mutable_streams()) {
    if (stream.name() == process::upgrade_leftovers)
      stream.set_name(std::string(outside::leftovers));
  }
  Standing standing;
  standing.set_state(Standing::ENDED);
  standing.set_has_succeeded(true);
  standing.set_reason("its fleet has stopped it at an upgrade point");
  if (history.checkpoint().has_dropped_bytes() || history.checkpoint().has_cut_stream()) {
    standing.set_exit_status(EX_IOERR);
    *standing.mutable_reason() += "; a peer was reset with bytes unsent";
  }
  if (const std::string& names = history.upgrade().leftovers(); !names.empty())
    *standing.mutable_reason() += "; " + outside::describe_leftovers(names, true);
  process.note_event("exited",
                     fmt::format("with status {}: {}", standing.exit_status(), standing.reason()));
  history.append(std::move(remains), std::move(standing));
  process.remains().follow_end();
}

/// When the oldest call began that the program's server or log has yet to deal with.
std::optional<Instant> held_up_since(const process::Life& life) {
  std::optional<Instant> since;
  std::set<HandleId> with_waiter;
  for (const process::Call& call : life.dispatcher().table().unanswered()) {
    if (call.may_wait()) with_waiter.insert(call.handle);
    const bool is_behind_waiter = call.is_to_server() && with_waiter.contains(call.handle);
    const bool waits_for_log =
        !call.is_read() && !is_behind_waiter && life.dispatcher().report_on(call).is_held;
    if (!waits_for_log && !life.dispatcher().servers().waits_for_server(call)) continue;
    if (call.may_wait() || call.timed_out) continue;
    since = std::min(since.value_or(call.started_at), call.started_at);
  }
  return since;
}

}  // namespace

UpgradeInput Upgrades::news_of(const Process& process) {
  if (!process.history().is_at(Upgrade::WATCHED)) return UpgradeInput::no_news;
  if (process.state() == Standing::PARKED || process.history().standing().exit_status() != 0 ||
      early_status_of(process) != 0) {
    return UpgradeInput::failure;
  }
  return process.has_ended() || has_passed_watch(process) ? UpgradeInput::success
                                                          : UpgradeInput::no_news;
}

Instant Upgrades::follow_watch(const Process& process) {
  const Instant began = process.restarts().life_began();
  Watch& watch = watches_[process.history().id()];
  if (watch.life_began != began) watch = {.life_began = began, .looked_at = began};
  const auto end = [&] {
    return began + Duration(process.history().upgrade().watch_ns()) + watch.stalled + watch.loading;
  };
  const Instant now = process.facilities().loop.now();
  if (watch.looked_at < end()) {
    const Duration awake = std::min(now - watch.looked_at, review_gap_max);
    watch.stalled += now - watch.looked_at - awake;
    const process::Life& life = *process.live();
    Duration waited = life.awaits_host() ? awake : 0ns;
    // Work counts only for the CPU time that it is given, which a busy host stretches. A program
    // that is past its start must be found at work twice, or it may just be busy with calls.
    const Duration cpu_time = life.kernel() ? life.kernel()->host_cpu_time() : watch.cpu_time;
    const Duration used = std::max(cpu_time - std::exchange(watch.cpu_time, cpu_time), 0ns);
    const bool was_computing = std::exchange(watch.was_computing, life.may_be_loading());
    if (watch.was_computing && (was_computing || !life.upgrade_point().has_arrived())) {
      waited = awake - used;
    }
    const bool was_held_up =
        !life.upgrade_point().has_arrived() && held_up_since(life).value_or(now) <= watch.looked_at;
    if (was_held_up || awake == review_gap_max) waited = awake;
    watch.loading = std::clamp<Duration>(watch.loading + waited, 0ns, loading_max);
  }
  watch.looked_at = now;
  return end();
}

/// A program that has exited, or that waits for a server or its log, has not shown that it can run.
bool Upgrades::has_passed_watch(const Process& process) {
  const process::Life* life = process.live();
  if (life == nullptr || !life->has_kernel()) return false;
  const Instant end = follow_watch(process);
  Watch& watch = watches_.at(process.history().id());
  const Instant now = watch.looked_at;
  if (const std::optional<Instant> since = held_up_since(*life); since && *since < end) {
    const Duration left = std::max<Duration>(end - *since, now < end ? 0ns : extension_min);
    watch.extended_to = std::max(watch.extended_to, now + left);
  }
  return now >= std::max(end, watch.extended_to);
}

bool Upgrades::is_going_back(Process& process) const {
  return phase_of(process) == UpgradePhase::on_trial && process.remains().is_ending();
}

void Upgrades::on_none_held(const Process& predecessor) {
  const auto named = shard_.named().find(predecessor.history().spec().name());
  if (named == shard_.named().end()) return;
  Process& successor = *named->second;
  if (phase_of(successor) != UpgradePhase::on_trial || predecessor_of(successor) != &predecessor)
    return;
  Upgrade known = successor.history().upgrade();
  known.clear_holds_messages();
  successor.history().append(std::move(known));
  if (successor.live()) successor.live()->on_old_program_holds_none();
}

void Upgrades::abandon_watch(Process& process) {
  watches_.erase(process.history().id());
  if (phase_of(process) == UpgradePhase::on_trial) return process.end_without_life(abandoned);
  record(process.history(), Upgrade::FAILED, abandoned);
}

bool Upgrades::was_abandoned(const Upgrade& upgrade) {
  return upgrade.failure().contains(abandoned);
}

UpgradePhase Upgrades::phase_of(const Process& process) const {
  switch (process.history().upgrade().stage()) {
    case Upgrade::ASKED:
      return UpgradePhase::asked;
    case Upgrade::REACHED:
      return process.history().upgrade().is_stop() ? UpgradePhase::stopped : UpgradePhase::reached;
    case Upgrade::WATCHED: {
      const Process* predecessor = predecessor_of(process);
      return predecessor != nullptr && predecessor->is_dormant() ? UpgradePhase::on_trial
                                                                 : UpgradePhase::committed;
    }
    default:
      return UpgradePhase::none;
  }
}

Process* Upgrades::predecessor_of(const Process& successor) const {
  const std::optional<ProcessId> id = ProcessId::parse(successor.history().upgrade().predecessor());
  Process* found = id ? shard_.with_id(*id) : nullptr;
  return found == &successor ? nullptr : found;
}

void Upgrades::review(const std::string& name) {
  const auto named = shard_.named().find(name);
  if (named != shard_.named().end()) on_input(*named->second, news_of(*named->second));
}

void Upgrades::on_input(Process& process, UpgradeInput input, Upgrade detail) {
  History& history = process.history();
  const UpgradePhase phase = phase_of(process);
  if (input >= UpgradeInput::success) watches_.erase(history.id());
  switch (next_step(phase, input)) {
    case UpgradeStep::none:
      return;
    case UpgradeStep::record_request:
      detail.set_stage(Upgrade::ASKED);
      detail.set_predecessor(history.id().bytes());
      history.append(std::move(detail));
      if (process.live()) process.live()->on_upgrade_changed();
      if (!awaits_restart(history)) return;
      // A program that has yet to begin needs nothing in its memory.
      history.append(Standing());
      return on_input(process, UpgradeInput::point);
    case UpgradeStep::cancel:
      record(history, Upgrade::FAILED, detail.failure());
      if (process.live()) process.live()->on_upgrade_changed();
      return;
    case UpgradeStep::record_point:
      INVARIANT(process.is_at_rest());
      if (!history.upgrade().is_stop())
        process.note_event("upgraded", "to " + history.upgrade().spec().executable_path());
      return record(history, Upgrade::REACHED, {}, detail);
    case UpgradeStep::start_successor:
      return shard_.adopt(History::create(
          history.log(), process::stored_id<ProcessId>(history.upgrade().successor()),
          history.successor()));
    case UpgradeStep::commit:
      return commit(process);
    case UpgradeStep::finish:
      if (phase == UpgradePhase::on_trial) commit(process);
      record(history, Upgrade::DONE);
      if (process.live()) process.live()->follow_retention();
      return;
    case UpgradeStep::go_back:
      return go_back(process);
    case UpgradeStep::end:
      return end_at_point(process);
    case UpgradeStep::give_up:
      detail.set_has_ended_program(process.state() != Standing::PARKED);
      return record(history, Upgrade::FAILED,
                    failure_of(process) + ", too late to go back to the old one", detail);
  }
}

void Upgrades::commit(Process& successor) {
  Process& predecessor = *predecessor_of(successor);
  process::Checkpoint remains = remains_at_point(predecessor.history());
  remains.clear_streams();
  Standing standing;
  standing.set_state(Standing::PURGED);
  predecessor.history().append(std::move(remains), std::move(standing));
  predecessor.remains().follow_end();
  INVARIANT(phase_of(successor) == UpgradePhase::committed);
}

void Upgrades::go_back(Process& successor) {
  // One that is parked, or whose children run on, is ended first, and the review that follows comes
  // here again.
  if (!successor.has_ended()) {
    if (!successor.remains().is_ending()) successor.end_without_life(reason_for_failure(successor));
    return;
  }
  std::string failure = failure_of(successor) + ", so the old one carries on";
  // Its archive goes with it.
  boost::replace_first(failure, outside::describe_leftovers({}, true),
                       outside::describe_leftovers({}, false));
  Process& predecessor = *predecessor_of(successor);
  predecessor.history().take_back(successor.history(), failure);
  predecessor.report(failure);
  predecessor.restart();
  shard_.give_name_to(predecessor);
  successor.remove(true);
}

void describe_upgrade(const History& history, remote::ProcessInfo& info) {
  using remote::UpgradeInfo;
  info.set_origin(history.origin());
  info.set_program(history.spec().executable_path());
  const Upgrade::Stage stage = history.upgrade().stage();
  if (stage == Upgrade::NONE) return;
  UpgradeInfo& shown = *info.mutable_upgrade();
  shown.set_successor(history.upgrade().successor());
  shown.set_failure(history.upgrade().failure());
  shown.set_leftovers(history.upgrade().leftovers());
  shown.set_keeps_leftovers(history.upgrade().keeps_leftovers());
  if (stage == Upgrade::REACHED || stage == Upgrade::WATCHED) shown.set_stage(UpgradeInfo::watched);
  if (stage == Upgrade::DONE) shown.set_stage(UpgradeInfo::done);
  if (stage == Upgrade::FAILED) shown.set_stage(UpgradeInfo::failed);
}

}  // namespace perdure::node
