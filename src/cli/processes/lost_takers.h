#pragma once

#include "cli/processes/fleet.h"

namespace perdure::cli {

/// Has the queues set aside the messages of the processes that match `pattern`, and that their
/// shards have lost. Nobody else would tell them. Names those processes on standard error.
Result<> end_lost_takers(Fleet& fleet, const std::string& pattern);

}  // namespace perdure::cli
