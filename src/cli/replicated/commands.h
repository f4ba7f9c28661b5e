#pragma once

#include "cli/commands.h"

namespace perdure::cli {

/// Adds `replicate` and `back-up` to the group `server`.
void add_replication_commands(CLI::App& app);

}  // namespace perdure::cli
