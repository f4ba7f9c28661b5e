#pragma once

#include <string>

#include "coordinator/node_admin.h"

namespace perdure::site {

struct ShardHealth {
  std::size_t count = 0;
  /// What the nodes say the count is. site.toml may have been edited since.
  std::size_t recorded_count = 0;
  std::size_t owned = 0;
  /// Why the first shard without an owner has none; or else a disk that fails; or else empty.
  std::string trouble;
};

ShardHealth judge_shards(const coordinator::NodeAdmin::Replies& replies, std::size_t shard_count);

}  // namespace perdure::site
