#pragma once

#include "cli/processes/fleet.h"
#include "cli/processes/input_feed.h"

namespace perdure::cli {

/// For a `run` with a file or a pipe as its input, which has found the process that an earlier one
/// started. Fails unless that process has had the same input so far, and gets any more from `feed`
/// alone. Returns whether it may want more.
Result<bool> check_repeated_input(Fleet& fleet, const remote::ProcessInfo& process, bool is_stored,
                                  InputFeed& feed);

}  // namespace perdure::cli
