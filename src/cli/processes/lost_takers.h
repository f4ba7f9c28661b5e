#pragma once

#include "cli/processes/fleet.h"

namespace perdure::cli {

/// Has the queues set aside the messages, and the storage servers free the file locks, of the
/// processes that match `pattern`, and that their shards have lost. Nobody else would tell them.
/// Names those processes on standard error.
Result<> end_lost_takers(Fleet& fleet, const std::string& pattern);
/// The same for all lost processes that hold file locks, which others may be waiting for.
Result<> end_lost_lock_holders(Fleet& fleet);

}  // namespace perdure::cli
