#pragma once

#include <memory>

#include "kit/server.h"
#include "site/context.h"
#include "volumes/layout.h"

namespace perdure::serving {

[[nodiscard]] std::shared_ptr<const volumes::Layout> volume_layout(const site::Site& site);

/// Takes the IDs whose shard a new site places on that machine, or any if there are none.
[[nodiscard]] std::function<bool(VolumeId)> volumes_at_home(const site::Site& site,
                                                            const site::Machine& machine);

/// For a new volume of that replicated server. It is a shard of the machine that lists the server,
/// unless that lists more than its share: the rest are dealt to the emptiest shards.
[[nodiscard]] ShardId deal_volume_shard(const site::Site& site, const site::Part& server);

/// Has that server log its positions.
void use_volume_shards(const site::Context& context, const site::Part& part,
                       kit::ServerOptions& options);

}  // namespace perdure::serving
