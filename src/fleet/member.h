#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "fleet/fleet.pb.h"

/// The rules by which a shard brings one member to its fleet's plan. They do no I/O. Nearly all
/// that they look at is in the shard's log, so a new owner carries on wherever the last one
/// stopped.
namespace perdure::fleet {

/// The process that has a member's name.
struct Member {
  enum class State : std::uint8_t {
    absent,
    starting,  ///< It is due to run, and does not yet. So is one that is being resumed.
    running,
    restarting,  ///< It is in the pause after a failure.
    paused,
    parked,
    changing,  ///< It is between two programs, or its end is being stored.
    exited,
  };
  enum class Upgrade : std::uint8_t { none, asked, watched, done, failed };

  State state = State::absent;
  /// As in outside::Membership. It has a fleet once one has started or adopted it.
  std::optional<std::uint64_t> fleet;
  std::uint64_t release = 0;
  std::uint64_t rollout = 0;
  /// Its program has taken no step that counts, so it holds no job.
  bool has_yet_to_begin = false;
  /// It has yet to run for the plan's watch. It matters only if it `is_timed`.
  bool is_young = false;
  /// It still keeps what the limits of its earlier programs would.
  bool keeps_earlier_limits = false;
  /// It is watched, and has taken one but changed nothing. To supersede it would waste that work.
  bool holds_job_on_trial = false;
  /// Its node cannot listen on its published port.
  bool is_unreachable = false;
  /// Of one that has exited. A program that is always restarted succeeds only by being stopped.
  bool has_succeeded = false;
  bool is_killed = false;
  /// These two are of the release that it is to have. Another program in its place could push out
  /// the leftovers of its earlier ones.
  bool restarts_always = false;
  bool lacks_room = false;
  /// In words, if its program has failed since this rollout or any other gave it that.
  std::string failure;
  std::uint64_t jobs = 0;

  /// Its latest. One that was withdrawn or superseded is `none`.
  Upgrade upgrade = Upgrade::none;
  /// Its `mark_of`, or 0 if no fleet has asked for it, or it is only to stop.
  std::uint64_t upgrade_mark = 0;
  bool is_stop = false;
  std::string upgrade_failure;
  /// It waits at its upgrade point, for its writes or its children.
  bool is_at_point = false;
  /// It has had the plan's `kill_after_ns` in which to reach one.
  bool is_overdue = false;
};

enum class Step : std::uint8_t {
  none,  ///< It needs no other look until it ends, or the plan changes.
  wait,
  start,    ///< With the wanted release, and any journals of an earlier process.
  restart,  ///< Its own program, after a pause.
  ask_to_upgrade,
  ask_to_stop,
  withdraw,
  supersede,  ///< Ends its watch with no verdict, and goes back to the old program if it can.
  kill,
};

[[nodiscard]] inline std::uint64_t wanted_release(const Plan& plan, std::uint32_t index) {
  return index < plan.frontier() ? plan.target() : plan.fallback();
}

/// Tells the upgrades to this release under this rollout from all others.
[[nodiscard]] inline std::uint64_t mark_of(const Plan& plan, std::uint64_t release) {
  return plan.rollout() ^ release;
}

/// A slice that goes from one plan to the next adopts every process below this index.
[[nodiscard]] std::uint32_t adopted_below(const Slice& before, const Slice& next);

/// This rollout has started it with no upgrade to watch it, so it gets as long in which to fail.
[[nodiscard]] bool needs_watch(const Plan& plan, const Member& member);

/// It `needs_watch`, or its lower limits do. A fleet of 0 proves a release that none has run.
[[nodiscard]] bool is_timed(const Plan& plan, const Member& member);

/// Its program has run for the plan's watch, or is of a proven release and has finished.
[[nodiscard]] bool has_passed(const Plan& plan, const Member& member);

/// Of one below the count: it has not succeeded, and nothing is going to start it again.
[[nodiscard]] bool is_dead(const Member& member);

[[nodiscard]] Step next_step(const Plan& plan, std::uint32_t index, const Member& member);

/// Counts it in its slice's report.
void add_to(Report& report, const Plan& plan, const std::string& fleet, std::uint32_t index,
            const Member& member);
void add_to(Report& sum, const Report& report);

}  // namespace perdure::fleet
