#pragma once

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "base/time.h"
#include "io/network.h"

namespace perdure::volumes {

inline constexpr std::string_view service_name = "volumes/2";

/// A server answers only for this long after it has asked a question that its shard's quorum then
/// confirmed. Its successor waits as long. Both need a monotonic clock that runs through a freeze.
inline constexpr Duration lease = 250ms;

/// Which shard has a volume's log, and where to look for that shard.
struct Layout {
  using Homes = std::vector<std::pair<NodeId, io::Address>>;

  /// The volume shards are numbered after the processes' shards.
  std::uint64_t first_shard = 0;
  std::uint64_t count = 0;
  /// The nodes, in the order in which a new site's shards take them as homes.
  Homes homes;
  /// Optional, for one volume: its shard's members at the last start, and who is told when they
  /// differ. Without them, a server of a site that has grown tries a quarter of its nodes.
  std::map<NodeId, io::Address> last_members;
  std::function<void(const std::map<NodeId, io::Address>&)> on_members;
  /// Optional: asked while no owner is in reach. Unless it gives none, those are tried instead.
  std::function<Homes()> new_homes;

  /// Of a site with so many shards of processes. It has no homes.
  [[nodiscard]] static Layout after(std::uint64_t shard_count);

  /// It follows from the ID alone, so there is no map to lose.
  [[nodiscard]] ShardId shard_of(VolumeId volume) const {
    return ShardId{first_shard + (volume.low % count)};
  }
  /// A place in `homes`. The shard may have moved since.
  [[nodiscard]] std::size_t first_home_of(ShardId shard) const {
    return shard.value() % homes.size();
  }
};

}  // namespace perdure::volumes
