#pragma once

#include <cstdint>

#include "base/time.h"

namespace perdure::liveness {

/// Waits for peers are counted in ticks, and not by the clock. A stall of this node, however long,
/// is one tick, so it never blames its peers for its own absence. No rule of safety depends on any
/// of these constants.
using Ticks = std::uint64_t;

inline constexpr Duration tick_length = 50ms;

constexpr Ticks ticks(Duration duration) { return duration / tick_length; }

/// To the peers that are to notice this node's silence first.
inline constexpr Ticks heartbeat_ticks = ticks(100ms);
/// To all the others.
inline constexpr Ticks slow_heartbeat_ticks = ticks(1s);

/// A peer that has been quiet for this long is asked for a packet.
inline constexpr Ticks question_ticks = ticks(150ms);
/// After this it is late.
inline constexpr Ticks late_ticks = ticks(200ms);
/// After this it is silent, if its machine does not answer either: a 300 ms stall, the gap before
/// it, a tick, and 100 ms of slack.
inline constexpr Ticks silence_ticks = ticks(550ms);
/// The same without the slack, if its rack has gone quiet with it.
inline constexpr Ticks rack_silence_ticks = ticks(450ms);
/// The same if its machine still acknowledges packets. A frozen node is replaced within 3 s.
inline constexpr Ticks hang_ticks = ticks(2500ms);

/// A wait grows by this many times the lateness that has been seen.
inline constexpr Ticks patience_per_lateness = 4;
/// The most that a wait grows for one peer's past, and for lateness that has not ended yet, which
/// may be a partition.
inline constexpr Ticks extra_patience_ticks_max = ticks(2s);
/// The most that it grows for the site's past.
inline constexpr Ticks site_patience_ticks_max = ticks(6s);
/// Lateness is remembered for this long, or up to twice that.
inline constexpr Ticks site_memory_ticks = ticks(5s);
inline constexpr Ticks peer_memory_ticks = ticks(15s);
/// A longer gap was an outage, and says nothing about load.
inline constexpr Ticks outage_ticks = ticks(5s);
/// A site is calm while no third rack is later than this.
inline constexpr Ticks calm_lateness_ticks_max = ticks(100ms);

/// A kernel that runs acknowledges a packet within this long.
inline constexpr Duration acknowledgement_delay_max = 100ms;
/// A machine that has power acknowledges a packet within this long, even after a hiccup.
inline constexpr Duration acknowledgement_wait = 400ms;

}  // namespace perdure::liveness
