#pragma once

#include "liveness/timing.h"

namespace perdure::store {

/// The store counts the failure detector's ticks. No rule of safety depends on these constants.
using liveness::tick_length;
using liveness::ticks;
using liveness::Ticks;

/// Records that nobody waits for leave with a heartbeat.
using liveness::heartbeat_ticks;
/// A member that nobody waits for gets the log this often. Each time costs three packets, and a
/// node has a different such member for nearly every shard. It must still keep up, by `lag_ticks`.
inline constexpr Ticks feed_ticks = 2 * heartbeat_ticks;

/// A transfer is still under way for so long after its last sign, since TCP stalls on a full link.
inline constexpr Ticks transfer_ticks = liveness::hang_ticks;

/// How long a candidate waits for a preferred one that it has not heard from since it started.
inline constexpr Ticks latecomer_ticks = ticks(1s);
/// The same for a preferred one that is up. It differs so that two do not stand at once.
inline constexpr Ticks turn_ticks = ticks(1200ms);
/// An owner resigns after this long without a quorum. It is in no hurry: it cannot commit
/// meanwhile, and resigning costs a restore of every process.
inline constexpr Ticks isolation_ticks = ticks(1s);
/// An election or a proof that has made no progress for this long tries another way.
inline constexpr Ticks stuck_ticks = ticks(5s);
/// With every member in touch and no owner for this long, a blob that is missing will not come.
inline constexpr Ticks unreadable_ticks = ticks(4s);
/// A candidate that was stuck leaves the next election to the others.
inline constexpr Ticks rest_ticks = ticks(2s);
inline constexpr Ticks election_hold_ticks = ticks(10s);

/// A replica turns to the spares once it has been short of members for this long.
inline constexpr Ticks shortage_ticks = ticks(200ms);
/// With a member missing, an owner turns to them once a commit has waited this long for another
/// that is far behind. Most catch up sooner, and have less to copy than the spares.
inline constexpr Ticks laggard_ticks = ticks(3s);
/// A new owner first leaves the links and the disks to its processes, and then checks its spares.
inline constexpr Ticks spare_check_ticks = ticks(2s);
/// While a member is still away, spares keep up for this much longer, as one may soon replace it.
inline constexpr Ticks spare_linger_ticks = ticks(10s);

/// A hand-over that can no longer be given up waits this long, and then goes ahead as a crash
/// would.
inline constexpr Ticks hand_over_ticks = ticks(3s);
/// A drained node rests this long after each hand-over, while the heir is elected.
inline constexpr Ticks drain_gap_ticks = ticks(200ms);
/// A planned stop waits this long for the members beyond a quorum.
inline constexpr Ticks spreading_ticks = ticks(1s);
/// And this long for an erasure.
inline constexpr Ticks erasing_ticks = ticks(5s);
/// A member keeps up while it has all that was committed this long ago, or twice that.
inline constexpr Ticks lag_ticks = ticks(500ms);

/// The pause before a failed write is made afresh.
inline constexpr Ticks rewrite_ticks = ticks(500ms);
/// The pause before a spare file of the log is made, after a start or a failure.
inline constexpr Ticks spare_ticks = ticks(1s);

}  // namespace perdure::store
