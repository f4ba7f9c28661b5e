#include "node/upgrades.h"

#include <sysexits.h>

#include <boost/algorithm/string/replace.hpp>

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

constexpr const char* superseded = "another upgrade has taken its place";

int early_status_of(const Process& process) {
  return process.live() != nullptr ? process.live()->early_status()
                                   : process.history().upgrade().early_status();
}

std::string failure_of(const Process& process) {
  const Standing& standing = process.history().standing();
  const std::string& reason = standing.reason();
  if (process.history().upgrade().is_superseded()) return superseded;
  // Its own status may be that of the kill which ended its children.
  if (const int status = early_status_of(process); status != 0)
    return fmt::format("the new program exited with status {}", status);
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

/// One that is parked, or whose children run on.
void end_failed(Process& process) {
  Upgrade news;
  news.set_early_status(early_status_of(process));
  if (news.early_status() == 0)
    return process.end_without_life(process.history().standing().reason());
  record(process.history(), Upgrade::WATCHED, {}, news);
  process.end_without_life(
      fmt::format("its first process had ended with status {}", news.early_status()));
}

/// The log says why first, so that a new owner does not take the end for the program's own.
void supersede(Process& process, UpgradeStep step) {
  Upgrade news;
  news.set_is_superseded(true);
  if (step == UpgradeStep::cut_watch)
    return record(process.history(), Upgrade::FAILED, superseded, news);
  if (process.has_ended() || process.remains().is_ending()) return;
  record(process.history(), Upgrade::WATCHED, {}, news);
  process.end_unchanged(superseded);
}

}  // namespace

UpgradeInput Upgrades::news_of(const Process& process) {
  const History& history = process.history();
  if (!history.is_at(Upgrade::WATCHED)) return UpgradeInput::no_news;
  if (process.has_ended()) {
    const bool is_sound = ending_of(history) == Ending::finished && has_finished(history);
    return is_sound ? UpgradeInput::success : UpgradeInput::failure;
  }
  if (history.upgrade().is_superseded()) return UpgradeInput::superseded;
  if (process.state() == Standing::PARKED || early_status_of(process) != 0)
    return UpgradeInput::failure;
  return watches_[history.id()].has_passed(process, Duration(history.upgrade().watch_ns()))
             ? UpgradeInput::success
             : UpgradeInput::no_news;
}

void Upgrades::lengthen_watch(History& history, Duration watch) {
  const bool is_under_way = history.is_at(Upgrade::ASKED) || history.is_at(Upgrade::WATCHED);
  if (!is_under_way || watch <= Duration(history.upgrade().watch_ns())) return;
  Upgrade longer = history.upgrade();
  longer.set_watch_ns(watch.count());
  history.append(std::move(longer));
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

UpgradePhase Upgrades::phase_of(const Process& process) const {
  switch (process.history().upgrade().stage()) {
    case Upgrade::ASKED:
      return process.live() != nullptr && process.live()->upgrade_point().is_waiting()
                 ? UpgradePhase::held
                 : UpgradePhase::asked;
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
  if (input > UpgradeInput::no_news) watches_.erase(history.id());
  switch (const UpgradeStep step = next_step(phase, input)) {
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
    case UpgradeStep::kill:
      process.report("its fleet kills it, since it has reached no upgrade point");
      return process.kill("by its fleet");
    case UpgradeStep::end_trial:
    case UpgradeStep::cut_watch:
      return supersede(process, step);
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
  // It is ended first, and the review that follows comes here again.
  if (!successor.has_ended()) {
    if (!successor.remains().is_ending()) end_failed(successor);
    return;
  }
  std::string failure = failure_of(successor) + ", so the old one carries on";
  // Its archive goes with it.
  boost::replace_first(failure, outside::describe_leftovers({}, true),
                       outside::describe_leftovers({}, false));
  Process& predecessor = *predecessor_of(successor);
  predecessor.history().take_back(successor.history(), failure);
  predecessor.report(failure);
  predecessor.restart(successor);
  shard_.give_name_to(predecessor);
  successor.remove(true);
}

void describe_upgrade(const History& history, remote::ProcessInfo& info) {
  using remote::UpgradeInfo;
  info.set_origin(history.origin());
  info.set_output_origin(history.output_origin());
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
