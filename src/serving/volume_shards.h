#pragma once

#include <memory>

#include "kit/server.h"
#include "site/context.h"
#include "volumes/layout.h"

namespace perdure::serving {

/// Null if the site has no volume shards.
[[nodiscard]] std::shared_ptr<const volumes::Layout> volume_layout(const site::Site& site);

/// Has that server log its positions, if the site has volume shards.
void use_volume_shards(const site::Context& context, const site::Part& part,
                       kit::ServerOptions& options);

}  // namespace perdure::serving
