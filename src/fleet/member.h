#pragma once

#include <cstdint>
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
  /// As in outside::Membership. Both are 0 if no fleet has started it.
  std::uint64_t release = 0;
  std::uint64_t rollout = 0;
  /// Its program has taken no step that counts, so it holds no job.
  bool has_yet_to_begin = false;
  /// It has run for less than the plan's watch.
  bool is_young = false;
  /// Of one that has exited.
  bool has_succeeded = false;
  bool is_killed = false;
  /// In words, if its program has failed since this rollout or any other gave it that.
  std::string failure;
  std::uint64_t jobs = 0;

  /// Its latest. One that was withdrawn or abandoned is `none`.
  Upgrade upgrade = Upgrade::none;
  /// Its `mark_of`, or 0 if no fleet has asked for it, or it is only to stop.
  std::uint64_t upgrade_mark = 0;
  bool is_stop = false;
  std::string upgrade_failure;
  /// It has been asked for longer than the plan's `kill_after_ns`.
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
  abandon_watch,
  kill,
};

[[nodiscard]] inline std::uint64_t wanted_release(const Plan& plan, std::uint32_t index) {
  return index < plan.frontier() ? plan.target() : plan.fallback();
}

/// Tells the upgrades to this release under this rollout from all others.
[[nodiscard]] inline std::uint64_t mark_of(const Plan& plan, std::uint64_t release) {
  return plan.rollout() ^ release;
}

/// `restarts_always` is the wanted release's.
[[nodiscard]] Step next_step(const Plan& plan, std::uint32_t index, const Member& member,
                             bool restarts_always);

/// Counts it in its slice's report.
void add_to(Report& report, const Plan& plan, const std::string& fleet, std::uint32_t index,
            const Member& member);
void add_to(Report& sum, const Report& report);

}  // namespace perdure::fleet
