#pragma once

#include <map>
#include <string>

#include "coordinator/survey.h"
#include "coordinator/terrain.h"
#include "site/site.h"

namespace perdure::site {

/// The counts are of the processes' shards, but for those in `volumes`.
struct ShardHealth {
  struct Volumes {
    std::size_t count = 0;
    std::size_t owned = 0;
    std::size_t without_quorum = 0;
    std::size_t degraded = 0;
  };

  [[nodiscard]] bool are_all_owned() const {
    return owned == count && volumes.owned == volumes.count;
  }

  std::size_t count = 0;
  /// What the nodes say the count is. site.toml may have been edited since.
  std::size_t recorded_count = 0;
  std::size_t owned = 0;
  /// Why the first shard without an owner has none; or else a disk that fails; or else empty.
  std::string trouble;
  /// Why some shard will have no owner until an operator vouches for hot copies, or empty.
  std::string hot_copies;
  /// Shards that have too few replicas running to elect an owner.
  std::size_t without_quorum = 0;
  /// Owned shards with a member that is away, lacking or misplaced, and what is to become of the
  /// first one's replica.
  std::size_t degraded = 0;
  std::string repair;
  Volumes volumes;
  /// How many replicas each running node has that do not keep up with their owners.
  std::map<NodeId, std::size_t> behind;
  std::set<NodeId> drained;
  std::set<NodeId> retired;
  store::Quarantine quarantined;
};

ShardHealth judge_shards(const coordinator::Survey& survey, const Site& site);

/// For a site of an earlier release, whose servers wait until it has volume shards.
std::string why_import_waits(const coordinator::Survey& survey);

/// Where the site's replicas may be, by site.toml and by the nodes' word on who is retired.
coordinator::Terrain terrain_of(const coordinator::Survey& survey, const Site& site);

/// Why the shard's members would outlive less than the site allows. Empty if they would not.
std::string flaw_in_members(const coordinator::ShardView& shard,
                            const coordinator::Terrain& terrain);

/// Why the shard would not outlive two racks, on a site that allows that. Empty if it would.
std::string flaw_in_spares(const coordinator::ShardView& shard,
                           const coordinator::Terrain& terrain);

/// Which member lacks a whole copy of a replicated volume. Empty if none does.
std::string flaw_in_copies(const coordinator::ShardView& shard);

/// Fails if a running node holds a replica and is not in site.toml.
Result<> check_nodes_are_listed(const coordinator::Survey& survey, const Site& site);

/// The unproven members that would give the shard a quorum if they counted. Empty if none would.
coordinator::Nodes members_to_vouch_for(const coordinator::ShardView& shard,
                                        const coordinator::Survey& survey);

/// What a shard that has no owner waits for.
std::string why_waiting(const coordinator::ShardView& shard, const coordinator::Survey& survey);

/// Whether it has no owner, and will have none unless more of its replicas return.
bool lacks_quorum(const coordinator::ShardView& shard);

/// "node-1, node-2".
std::string list_nodes(const std::vector<NodeId>& nodes);

}  // namespace perdure::site
