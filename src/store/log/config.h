#pragma once

#include "base/result.h"
#include "store/admin.pb.h"
#include "store/open.h"

namespace perdure::store {

[[nodiscard]] bool same_config(const ShardConfig& a, const ShardConfig& b);

/// Whether this node can hold a replica of such a shard.
[[nodiscard]] Result<> check_config(const ShardConfig& config, const Options& options);

}  // namespace perdure::store
