#pragma once

#include "kit/server.h"

namespace perdure::servers {

/// Named first-in, first-out queues of messages.
Result<kit::Program> open_queue(const Path& folder);

}  // namespace perdure::servers
