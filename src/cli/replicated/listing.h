#pragma once

#include <nlohmann/json_fwd.hpp>

#include "site/status/status.h"

// What `status` says of replicated servers.

namespace perdure::cli {

[[nodiscard]] nlohmann::ordered_json json_of(const site::ReplicatedServer& server);

/// A row for each, if there are any.
void print_copies(const site::Status& status);

}  // namespace perdure::cli
