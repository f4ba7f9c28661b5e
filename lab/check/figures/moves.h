#pragma once

#include <optional>

#include "lab/check/history/history.h"

namespace perdure::lab::check {

/// A process that was running well went on from the same step on another machine, with no fault on
/// the first, and was back within a second. Any other change of life is a time down.
struct Move {
  /// It took no step from `stopped` until `resumed`.
  Time stopped = 0;
  Time resumed = 0;
  /// It met the first two conditions of the time to resume again.
  Time back = 0;

  [[nodiscard]] Time pause() const { return resumed - stopped; }
};

/// The move that began `life`, if one did.
[[nodiscard]] std::optional<Move> move_into(const History& history, const Process& process,
                                            const Life& life);

}  // namespace perdure::lab::check
