#include "node/watching/process_status.h"

#include "node/restart_policy.h"
#include "node/upgrades.h"
#include "node/watching/diagnosis.h"

namespace perdure::node {
namespace {

using process::Life;
using process::Standing;
using remote::ProcessInfo;
using remote::Stuck;

constexpr std::uint32_t crash_loop_failures = 3;
/// A minute in the log ends a crash loop. This does if work that is not saved holds that back.
constexpr Duration crash_loop_run_max = 2min;

std::optional<Stuck> find_unfed(const Process& process, Instant now, Duration after) {
  const Life& life = *process.live();
  // A feeder's question is looked at again at least once in `wait_max`.
  const Duration unfed = now - std::max(process.feeder_seen_at(), process.restarts().life_began());
  if (!life.wanted_input() || now - life.stirred_at() < after ||
      unfed < std::max(after, 2 * Watchers::wait_max)) {
    return std::nullopt;
  }
  return make_stuck(Stuck::input,
                    "waits for standard input, which no command gives it; see `perdure feed`",
                    unfed);
}

std::optional<Stuck> find_slow_resume(const Process& process, Instant now, Duration after) {
  const std::optional<Instant> due_since = process.restarts().due_since();
  if (shown_state(process) != ProcessInfo::resuming || !due_since || now - *due_since < after) {
    return std::nullopt;
  }
  const std::string trouble = process.restarts().trouble();
  const bool is_restored = process.life() != nullptr && process.life()->has_kernel();
  return make_stuck(Stuck::resume,
                    !trouble.empty() ? "it has yet to resume: " + trouble
                    : is_restored    ? "it is still replaying its log"
                                     : "it is still being restored",
                    now - *due_since);
}

std::optional<Stuck> find_crash_loop(const Process& process, Instant now) {
  const process::History& history = process.history();
  const bool has_failed = ending_of(history) == Ending::failed;
  const std::uint32_t failures = count_earlier_failures(history) + (has_failed ? 1 : 0);
  if (failures < crash_loop_failures) return std::nullopt;
  const Standing& standing = history.standing();
  const auto loop = [&](std::string_view rest) {
    return make_stuck(Stuck::crash_loop,
                      fmt::format("it has failed {} times in a row, and {}", failures, rest));
  };
  switch (process.state()) {
    case Standing::RUNNING:
      if (now - process.restarts().life_began() >= crash_loop_run_max) return std::nullopt;
      return loop("has run for under a minute since");
    case Standing::PAUSED:
      if (standing.resume_after_ns() == 0) return std::nullopt;
      return loop("is paused " + standing.reason());
    case Standing::ENDED:
      if (is_restart_due(history)) return loop("is about to be restarted");
      if (!has_failed || failures <= history.spec().restarts_max()) return std::nullopt;
      return loop("has used up its restarts; `perdure restart` or `rm` clears this");
    default:
      return std::nullopt;
  }
}

}  // namespace

ProcessInfo::State shown_state(const Process& process) {
  switch (process.state()) {
    case Standing::RUNNING:
      return process.life() != nullptr && process.life()->has_caught_up() ? ProcessInfo::running
                                                                          : ProcessInfo::resuming;
    case Standing::PAUSED:
      return ProcessInfo::paused;
    case Standing::PARKED:
      return ProcessInfo::parked;
    case Standing::ENDED:
      return is_restart_due(process.history()) ? ProcessInfo::paused : ProcessInfo::exited;
    default:
      return ProcessInfo::removed;
  }
}

std::optional<Stuck> find_stuck(const Process& process, Duration after) {
  process::History& history = process.history();
  if (process.state() == Standing::PARKED) {
    return make_stuck(Stuck::parked, "it is parked: " + history.standing().reason());
  }
  const Instant now = process.facilities().loop.now();
  if (is_restart_held_up(history)) {
    // A crash loop is no less urgent for having stopped.
    const bool has_looped = count_earlier_failures(history) + 1 >= crash_loop_failures;
    return make_stuck(has_looped ? Stuck::crash_loop : Stuck::leftovers,
                      "it has failed, and a restart would drop the temporary files of its oldest "
                      "runs; see `perdure leftovers`, and then use `perdure restart "
                      "--drop-leftovers` or `perdure retain --disk`");
  }
  if (auto loop = find_crash_loop(process, now)) return loop;
  const bool is_running = process.state() == Standing::RUNNING;
  if (is_running && process.restarts().is_looping(now)) {
    return make_stuck(Stuck::resume, "it has been " + process.restarts().describe_losses());
  }
  const Life* life = process.live();
  if (const auto since = process.stopping_since(); is_running && since && now - *since >= after) {
    return make_stuck(
        Stuck::quorum,
        life != nullptr ? "it is held until its checkpoint is saved, for a pause, a move or `down`"
                        : "it has been stopped for a move or `down`, which is unfinished",
        now - *since);
  }
  if (process.room_wait().has_lasted(after, now)) return process.room_wait().explain(history, now);
  if (const MemoryRoom::Claim* claim = process.refused_claim()) {
    const Duration waited = now - *claim->refused_since();
    if (waited < after) return std::nullopt;
    return make_stuck(Stuck::memory, claim->explain(), waited);
  }
  if (life == nullptr) return find_slow_resume(process, now, after);
  if (const process::PublishedPort* port = process.published(); port && !port->listener()) {
    const Duration waited = now - port->wanted_at();
    if (waited >= after) return make_stuck(Stuck::port, port->listener().error().message, waited);
  }
  if (auto unfed = find_unfed(process, now, after)) return unfed;
  return diagnose(*life, process.facilities(), history.log().shard(), after);
}

ProcessInfo describe(const Process& process, Duration stuck_after) {
  const process::History& history = process.history();
  const Life* life = process.live();
  ProcessInfo info;
  info.set_name(history.spec().name());
  info.set_id(history.id().bytes());
  info.set_shard(history.log().shard().value());
  info.set_pid(process.life() != nullptr ? process.life()->host_pid() : 0);
  info.set_resumes(life != nullptr ? life->resumes() : history.checkpoint().resumes());
  const CheckpointAge& checkpoint = process.checkpoint_age();
  info.set_checkpoints(checkpoint.count());
  info.set_checkpoint_pause_ns(history.checkpoint().pause_ns());
  if (checkpoint.is_known()) {
    info.set_checkpoint_age_ns((process.facilities().loop.now() - checkpoint.taken_at()).count());
  }
  info.set_reason(history.standing().reason());
  if (history.is_unpacked()) {
    *info.mutable_reason() +=
        (info.reason().empty() ? "" : "; ") + process.remains().describe_packing();
  }
  info.set_exit_status(history.standing().exit_status());
  info.set_restarts(history.restarts());
  describe_upgrade(history, info);
  info.set_state(shown_state(process));
  if (info.state() == ProcessInfo::resuming) info.set_reason(process.restarts().trouble());
  if (process.refused_claim() != nullptr) info.set_reason("waits for memory");
  if (process.state() == Standing::RUNNING && life != nullptr) {
    info.set_waiting_for(life->waiting_for());
    if (const process::UpgradePoint& point = life->upgrade_point(); point.is_waiting()) {
      if (point.backlog_bytes() > 0) {
        info.set_waiting_for(
            fmt::format("its children to read {} bytes of work", point.backlog_bytes()));
      }
      info.mutable_upgrade()->set_wait_at_point(
          info.waiting_for().empty() ? "its children or its checkpoint" : info.waiting_for());
    } else if (point.has_skipped() && history.is_at(process::Upgrade::ASKED)) {
      info.mutable_upgrade()->set_wait_at_point(
          "a point that counts. At its last one, a thread or child may still have been at work on "
          "a message, a signal or a query");
    }
    const process::Weight& weight = life->weight();
    info.set_is_asleep(life->is_fast_asleep() &&
                       (weight.absent_bytes() > 0 || weight.whole_bytes() == 0));
    info.set_cores(static_cast<float>(weight.cores(process.facilities().loop.now())));
    info.set_memory_bytes(weight.whole_bytes() - weight.absent_bytes());
  }
  if (const process::PublishedPort* port = process.published()) {
    if (port->listener()) {
      info.set_published(port->address());
    } else {
      info.set_publish_error(port->listener().error().message);
    }
  }
  if (auto stuck = find_stuck(process, stuck_after)) *info.mutable_stuck() = std::move(*stuck);
  return info;
}

ProcessInfo describe_saved(const Process& process, Duration stuck_after) {
  ProcessInfo info = describe(process, stuck_after);
  const Standing::State saved = process.saved_state();
  if (process.state() <= saved || saved >= Standing::ENDED) return info;
  info.set_state(saved == Standing::PAUSED   ? ProcessInfo::paused
                 : saved == Standing::PARKED ? ProcessInfo::parked
                                             : ProcessInfo::running);
  info.clear_exit_status();
  info.clear_reason();
  info.set_waiting_for("its shard's log to be saved");
  return info;
}

}  // namespace perdure::node
