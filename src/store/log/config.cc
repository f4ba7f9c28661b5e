#include "store/log/config.h"

#include <algorithm>
#include <set>

#include "store/log/position.h"

namespace perdure::store {
namespace {

using Numbers = google::protobuf::RepeatedField<std::uint64_t>;

Nodes nodes_in(const Numbers& numbers) { return Nodes(numbers.begin(), numbers.end()); }

bool lists(const Numbers& numbers, std::uint64_t node) {
  return std::ranges::find(numbers, node) != numbers.end();
}

std::ptrdiff_t count_missing(const Numbers& these, const Numbers& from) {
  return std::ranges::count_if(these, [&](std::uint64_t node) { return !lists(from, node); });
}

Result<> check_set(const Numbers& numbers, std::uint64_t shard) {
  const std::set<std::uint64_t> nodes(numbers.begin(), numbers.end());
  if (nodes.empty() || nodes.size() > members_max || std::ssize(nodes) != numbers.size()) {
    return fail(EINVAL, "shard {} must list 1 to {} members, each once", shard, members_max);
  }
  if (*nodes.rbegin() >= node_id_limit) {
    return fail(EINVAL, "node-{} has too high a number; use one below {}", *nodes.rbegin(),
                node_id_limit);
  }
  return {};
}

Result<> check_spares(const Numbers& spares, const Numbers& members, std::uint64_t shard) {
  if (spares.empty()) return {};
  if (std::cmp_greater(spares.size(), spares_max) || members.size() != members_max ||
      count_missing(spares, members) != spares.size()) {
    return fail(EINVAL, "shard {} can have {} spares at most, and only beside {} other members",
                shard, spares_max, members_max);
  }
  return check_set(spares, shard);
}

Nodes with(Nodes nodes, const auto& more) {
  for (const auto node : more) {
    if (std::ranges::count(nodes, NodeId{node}) == 0) nodes.emplace_back(node);
  }
  return nodes;
}

DecidingSet set_of(const Numbers& members, const Numbers& spares) {
  return {nodes_in(members), spares.size() == spares_max ? nodes_in(spares) : Nodes{}};
}

}  // namespace

bool same_config(const ShardConfig& a, const ShardConfig& b) {
  return a.SerializeAsString() == b.SerializeAsString();
}

Nodes participants(const ShardConfig& config) {
  return with(nodes_in(config.members()), config.next());
}

bool takes_part(const ShardConfig& config, NodeId node) {
  return lists(config.members(), node.value()) || lists(config.next(), node.value());
}

Nodes spares(const ShardConfig& config) {
  Nodes nodes = nodes_in(config.spares());
  return config.joint() ? with(std::move(nodes), config.next_spares()) : nodes;
}

bool is_spare(const ShardConfig& config, NodeId node) {
  return lists(config.spares(), node.value()) ||
         (config.joint() && lists(config.next_spares(), node.value()));
}

Nodes named_nodes(const ShardConfig& config) { return with(participants(config), spares(config)); }

bool has_role(const ShardConfig& config, NodeId node) {
  return takes_part(config, node) || is_spare(config, node);
}

bool has_left(const ShardConfig& config, NodeId node) {
  return lists(config.former(), node.value()) && !has_role(config, node);
}

std::vector<DecidingSet> deciding_sets(const ShardConfig& config) {
  std::vector<DecidingSet> sets{set_of(config.members(), config.spares())};
  if (config.joint()) sets.push_back(set_of(config.next(), config.next_spares()));
  return sets;
}

Nodes voters(const ShardConfig& config) {
  return config.joint() ? participants(config) : nodes_in(config.members());
}

bool is_voter(const ShardConfig& config, NodeId node) {
  return config.joint() ? takes_part(config, node) : lists(config.members(), node.value());
}

Result<> check_shape(const ShardConfig& config) {
  if (const auto count = config.shard_count() + config.volume_shards(); config.shard() >= count) {
    return fail(EINVAL, "shard {} is not among the site's {}", config.shard(), count);
  }
  TRY(check_set(config.members(), config.shard()));
  TRY(check_spares(config.spares(), config.members(), config.shard()));
  TRY(check_spares(config.next_spares(), config.next(), config.shard()));
  if (config.next().empty() && !config.joint()) return {};
  TRY(check_set(config.next(), config.shard()));
  if (count_missing(config.next(), config.members()) > 1 ||
      count_missing(config.members(), config.next()) > 1) {
    return fail(EINVAL, "shard {} can gain and lose only one member at a time", config.shard());
  }
  return {};
}

Result<> check_config(const ShardConfig& config, const Options& options) {
  TRY(check_shape(config));
  for (const NodeId node : named_nodes(config)) {
    if (node != options.self && !options.nodes.contains(node)) {
      return fail(EINVAL, "shard {} has node-{} as a member, which the site does not list",
                  config.shard(), node.value());
    }
  }
  return {};
}

Result<ShardConfig> begin_change(const ShardConfig& present, const ShardConfig& wanted) {
  const bool only_reorders =
      std::ranges::is_permutation(present.members(), wanted.members()) &&
      (!present.next().empty() || std::ranges::is_permutation(present.spares(), wanted.spares()));
  if (wanted.version() != present.version() || present.joint() ||
      (!present.next().empty() && !only_reorders)) {
    return fail(EAGAIN, "the members of shard {} have changed, or are changing", present.shard());
  }
  ShardConfig step = present;
  step.set_version(present.version() + 1);
  step.clear_next();
  step.clear_next_spares();
  if (!only_reorders) *step.mutable_next_spares() = wanted.spares();
  *(only_reorders ? step.mutable_members() : step.mutable_next()) = wanted.members();
  TRY(check_set(wanted.members(), present.shard()));
  TRY(check_shape(step));
  return step;
}

ShardConfig advance_change(ShardConfig present) {
  present.set_version(present.version() + 1);
  present.set_joint(!present.joint());
  if (present.joint()) return present;

  Numbers& former = *present.mutable_former();
  former.MergeFrom(present.members());
  former.MergeFrom(present.spares());
  present.mutable_members()->Swap(present.mutable_next());
  present.mutable_spares()->Swap(present.mutable_next_spares());
  present.clear_next();
  present.clear_next_spares();
  const auto staying = std::ranges::remove_if(
      former, [&](std::uint64_t node) { return has_role(present, NodeId{node}); });
  former.erase(staying.begin(), staying.end());
  return present;
}

}  // namespace perdure::store
