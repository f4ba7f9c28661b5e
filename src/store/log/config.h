#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/result.h"
#include "store/admin.pb.h"
#include "store/open.h"

// A change of members is three entries of the log, each written once the one before is committed:
//  1. `next` names the new set, whose newcomer catches up and counts for nothing.
//  2. `joint`: commits, elections and proofs need both sets.
//  3. `members` is the new set.
// Spares change in the same way, with a member or alone. The member that leaves may become one.
// Raft's shortcut, which skips the second for a change of one member, is unsafe with old disks.
namespace perdure::store {

inline constexpr std::size_t members_max = 4;
inline constexpr std::size_t spares_max = 2;

using Nodes = std::vector<NodeId>;

constexpr std::size_t quorum_of(std::size_t members) { return members / 2 + 1; }

/// One for every eight shards of processes, and so one for each node of a usual site. It follows
/// from a count that can never change, so it needs no setting, and an upgraded site has the same.
constexpr std::uint64_t volume_shard_count(std::uint64_t shard_count) {
  return (shard_count + 7) / 8;
}

[[nodiscard]] bool same_config(const ShardConfig& a, const ShardConfig& b);

/// The members, and then the newcomer if there is one.
[[nodiscard]] Nodes participants(const ShardConfig& config);
[[nodiscard]] bool takes_part(const ShardConfig& config, NodeId node);
/// Those of the sets in force. One may be the newcomer or the leaver as well.
[[nodiscard]] Nodes spares(const ShardConfig& config);
[[nodiscard]] bool is_spare(const ShardConfig& config, NodeId node);
/// The participants, and then the spares.
[[nodiscard]] Nodes named_nodes(const ShardConfig& config);
[[nodiscard]] bool has_role(const ShardConfig& config, NodeId node);
/// Whether it was removed, and has not been invited again.
[[nodiscard]] bool has_left(const ShardConfig& config, NodeId node);

struct DecidingSet {
  Nodes members;
  /// Both or none.
  Nodes spares;

  /// Whether most of the members pass the test.
  [[nodiscard]] bool has_majority(auto test) const {
    return std::cmp_greater_equal(std::ranges::count_if(members, test), quorum_of(members.size()));
  }
  /// Whether those that pass it hold a quorum.
  [[nodiscard]] bool has_quorum(auto test) const {
    return has_majority(test) || (!spares.empty() && std::ranges::all_of(spares, test) &&
                                  std::ranges::count_if(members, test) * 2 >= std::ssize(members));
  }
};

/// The sets, one or two, of which a quorum is needed.
[[nodiscard]] std::vector<DecidingSet> deciding_sets(const ShardConfig& config);
/// The members of those.
[[nodiscard]] Nodes voters(const ShardConfig& config);
[[nodiscard]] bool is_voter(const ShardConfig& config, NodeId node);

[[nodiscard]] Result<> check_shape(const ShardConfig& config);
/// The same, and that this node knows where each member is.
[[nodiscard]] Result<> check_config(const ShardConfig& config, const Options& options);

/// The first step from `present` towards the members and spares of `wanted`.
[[nodiscard]] Result<ShardConfig> begin_change(const ShardConfig& present,
                                               const ShardConfig& wanted);
/// The step after `present`, in which a change is under way.
[[nodiscard]] ShardConfig advance_change(ShardConfig present);

}  // namespace perdure::store
