#pragma once

#include "process/history/history.h"

// A *restart* runs an ended process's program again from its beginning, as a new process with the
// same name, origin, output and journals.

namespace perdure::node {

/// Why a command cannot restart it.
Result<> check_can_restart(const process::History& history);

/// Whether it has failed, and its `--restart` says to start it again.
[[nodiscard]] bool is_restart_due(const process::History& history);

/// The first record of that next process, which is paused for its back-off.
[[nodiscard]] process::Base base_after_failure(const process::History& failed);

}  // namespace perdure::node
