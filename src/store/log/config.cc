#include "store/log/config.h"

#include <set>

#include "store/log/roster.h"

namespace perdure::store {

bool same_config(const ShardConfig& a, const ShardConfig& b) {
  return a.shard() == b.shard() && a.shard_count() == b.shard_count() &&
         a.version() == b.version() && std::ranges::equal(a.members(), b.members());
}

Result<> check_config(const ShardConfig& config, const Options& options) {
  const std::set<NodeId> members(config.members().begin(), config.members().end());
  if (config.shard() >= config.shard_count()) {
    return fail(EINVAL, "shard {} is not among the site's {}", config.shard(),
                config.shard_count());
  }
  if (members.size() > members_max || std::ssize(members) != config.members_size()) {
    return fail(EINVAL, "shard {} must list at most {} members, each once", config.shard(),
                members_max);
  }
  if (!members.contains(options.self)) {
    return fail(EINVAL, "node-{} is no member of shard {}", options.self.value(), config.shard());
  }
  for (const NodeId member : members) {
    if (member.value() >= node_id_limit) {
      return fail(EINVAL, "node-{} has too high a number; use one below {}", member.value(),
                  node_id_limit);
    }
    if (member != options.self && !options.nodes.contains(member)) {
      return fail(EINVAL, "shard {} has node-{} as a member, which the site does not list",
                  config.shard(), member.value());
    }
  }
  return {};
}

}  // namespace perdure::store
