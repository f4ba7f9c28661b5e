#pragma once

#include <optional>
#include <span>
#include <string>

#include "lab/check/figures/moves.h"
#include "lab/check/figures/timings.h"

namespace perdure::lab::check {

/// For how long calls are judged once a site is back.
inline constexpr Time judged_stretch = 30 * second;

/// When each condition of the time to resume came true, or `never`. None is before `from`.
struct Recovery {
  Time from = 0;
  /// The indexes of the processes that went down, in order.
  std::vector<std::uint32_t> went_down;
  /// Those processes had all been restored, and then had all re-executed up to their crashes.
  Time restored = 0;
  Time caught_up = 0;
  /// 1: they had all read their working sets and had a journal write acknowledged.
  Time ready = 0;
  /// Those that were down as the clock started had each been ready once. It stops no clock, but
  /// tells the recovery itself from later failovers and slow moves.
  Time first_ready = 0;
  /// 2: their handles to running servers had all answered. For a rack's return, so had every call
  /// that waited for it.
  Time probed = 0;
  /// Only for a rack's return: those calls alone had.
  std::optional<Time> answered;
  /// 3: both held, and 30 s of good windows began.
  Time settled = never;
  /// If the load ended too soon to tell, it had not settled before this.
  Time unsettled_until = never;
  /// Why it never settled.
  std::string trouble;
};

/// Each is empty if the run has no such clock.
[[nodiscard]] std::optional<Recovery> time_resume(const History& history,
                                                  std::span<const Timing> timings, MoveRule rule);
/// The same clock and conditions, with every server counted as running.
[[nodiscard]] std::optional<Recovery> time_full_service(const History& history,
                                                        std::vector<Timing> timings, MoveRule rule);
[[nodiscard]] std::optional<Recovery> time_return(const History& history,
                                                  std::span<const Timing> timings, MoveRule rule);

/// The time at or after `from` that follows the last bad window before 30 s of good ones, or before
/// the calls end. A window starts at each call that was due to a running server.
[[nodiscard]] Time first_good_stretch(std::span<const Timing> timings, Time from);

}  // namespace perdure::lab::check
