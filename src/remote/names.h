#pragma once

#include <string_view>

#include "base/id.h"
#include "base/result.h"
#include "base/time.h"

namespace perdure::remote {

inline constexpr std::string_view service = "node/3";

/// A wait that has lasted this long is stuck, unless a request says otherwise.
inline constexpr Duration stuck_after = 5s;

Result<> check_process_name(std::string_view name);

/// A name without its last number.
[[nodiscard]] std::string_view fleet_of(std::string_view name);

/// The shard whose log holds a name, and so keeps it unique. Names that differ only in a last
/// number take the shards in turn, which spreads a fleet evenly where a plain hash would not.
[[nodiscard]] ShardId shard_of(std::string_view name, std::uint64_t shard_count);

}  // namespace perdure::remote
