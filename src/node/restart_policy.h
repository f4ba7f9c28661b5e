#pragma once

#include "process/history/history.h"

// A *restart* runs an ended process's program again from its beginning, as a new process with the
// same name, origin, output and journals.

namespace perdure::node {

/// As kernel::Ending::signal.
[[nodiscard]] int signal_of(const process::Standing& ending);

/// Why a command cannot restart it.
Result<> check_can_restart(const process::History& history);

/// A command that feeds its standard input may have to give all of that again, after a restart.
[[nodiscard]] bool may_be_fed_again(const outside::Spec& spec);

/// Whether it has failed, and its `--restart` says to start it again.
[[nodiscard]] bool is_restart_due(const process::History& history);

/// The first record of that next process, which is paused for its back-off.
[[nodiscard]] process::Base base_after_failure(const process::History& failed);

}  // namespace perdure::node
