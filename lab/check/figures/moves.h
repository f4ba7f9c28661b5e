#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "lab/check/history/history.h"

namespace perdure::lab::check {

/// Which changes of machine are no time down. Both rules need a process that was running well, and
/// no fault on the machine that it left. Any other change of life is a time down.
enum class MoveRule : std::uint8_t {
  /// It was restored at the very step that it stopped at, and was back within a second.
  same_step,
  /// It lost no step, and paused for less than a second.
  by_pause,
};

struct Move {
  /// It took no step from `stopped` until `resumed`.
  Time stopped = 0;
  Time resumed = 0;
  /// It met the first two conditions of the time to resume again.
  Time back = 0;

  [[nodiscard]] Time pause() const { return resumed - stopped; }
};

/// The move that began `life`, if one did that is no time down.
[[nodiscard]] std::optional<Move> move_into(const History& history, const Process& process,
                                            const Life& life, MoveRule rule);

/// A change of machine, however long its pause.
struct Change {
  std::uint32_t process = 0;
  Move move;
  /// No fault struck the machine that it left.
  bool is_planned = false;
  bool lost_steps = false;
};

[[nodiscard]] std::vector<Change> changes_of_machine(const History& history);
[[nodiscard]] nlohmann::ordered_json pauses_of(const Run& run, std::span<const Change> changes);

}  // namespace perdure::lab::check
