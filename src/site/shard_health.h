#pragma once

#include <string>

#include "coordinator/node_admin.h"

namespace perdure::site {

struct ShardHealth {
  std::size_t count = 0;
  /// What the nodes say the count is. site.toml may have been edited since.
  std::size_t recorded_count = 0;
  std::size_t owned = 0;
  /// Empty if every shard is owned. Otherwise why the first one is not.
  std::string trouble;
};

ShardHealth judge_shards(const coordinator::NodeAdmin::Replies& replies, std::size_t shard_count);

}  // namespace perdure::site
