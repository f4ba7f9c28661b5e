#pragma once

#include "process/history/history.h"

// A *restart* runs an ended process's program again from its beginning, as a new process with the
// same name, origin, output and journals.

namespace perdure::node {

/// As kernel::Ending::signal.
[[nodiscard]] int signal_of(const process::Standing& ending);

enum class Ending : std::uint8_t {
  none,
  finished,     ///< It has exited with 0, and was not meant to run for ever.
  interrupted,  ///< A command has killed it, or a signal has asked it to stop.
  failed,
};
/// Restarts, upgrades, fleets and `status` all judge a run by this.
[[nodiscard]] Ending ending_of(const process::History& history);

/// Why a command cannot restart it.
Result<> check_can_restart(const process::History& history);

/// It has exited with 0 by itself.
[[nodiscard]] bool has_finished(const process::History& history);

/// Its journals and leftovers. If it has finished, its own files are left out, since they must not
/// pass for those of the job that replaces it.
[[nodiscard]] process::StreamList streams_for_replacement(const process::History& history);

/// Fails if the next program in its place could push out the oldest leftovers.
Result<> check_room_for_leftovers(const process::History& history);
/// The same for a replacement, which has a limit of its own.
Result<> check_room_for_leftovers(const process::History& history, const outside::Spec& next);

/// It has yet to end, and its output and journals take over 90% of their limit.
[[nodiscard]] bool is_near_disk_limit(const process::History& history);

/// The same for a restart or a rollout that has nobody to ask, and so waits.
[[nodiscard]] bool lacks_room_for_leftovers(const process::History& history,
                                            const outside::Spec& next);

/// A command that feeds its standard input may have to give all of that again, after a restart.
[[nodiscard]] bool may_be_fed_again(const outside::Spec& spec);

/// Whether it has failed, and its `--restart` says to start it again.
[[nodiscard]] bool is_restart_due(const process::History& history);

/// It would be, but for the room that its leftovers lack.
[[nodiscard]] bool is_restart_held_up(const process::History& history);

/// It is such a next process, in the pause before its first step. So it has no memory to lose.
[[nodiscard]] bool awaits_restart(const process::History& history);

/// How many failures in a row have led to this run. They are forgotten once it has lasted a minute.
[[nodiscard]] std::uint32_t count_earlier_failures(const process::History& history);

/// Up to a quarter longer or shorter, by a random number.
[[nodiscard]] Duration with_jitter(Duration pause, std::uint64_t chance);

/// The first record of that next process, which is paused for its back-off. `chance` is random.
[[nodiscard]] process::Base base_after_failure(const process::History& failed,
                                               std::uint64_t chance);

}  // namespace perdure::node
