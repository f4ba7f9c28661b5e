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

/// Has that server log its positions.
void use_volume_shards(const site::Context& context, const site::Part& part,
                       kit::ServerOptions& options);

}  // namespace perdure::serving
