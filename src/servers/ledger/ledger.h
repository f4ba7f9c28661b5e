#pragma once

#include "kit/server.h"

namespace perdure::servers {

/// Accounts, and a permanent entry for each transfer between them.
Result<kit::Program> open_ledger(const Path& folder);

}  // namespace perdure::servers
