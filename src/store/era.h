#pragma once

#include <cstdint>

#include "store/log/position.h"

namespace perdure::store {

/// An accepted loss makes a shard's era a ballot, and a restore only adds 1 to it.
[[nodiscard]] constexpr bool has_accepted_loss(std::uint64_t era) { return era >= node_id_limit; }

}  // namespace perdure::store
