#pragma once

#include "serving/serve.h"
#include "volumes/replicated/owner_link.h"

namespace perdure::serving {

/// Serves one incarnation of a replicated volume from the copy in `folder`, until it fails, or its
/// node has lost the shard or has gone.
Result<> serve_copy(const site::Context& context, const std::string& name, site::Kind kind,
                    const Path& folder, const volumes::Appointment& appointment, const Open& open);

}  // namespace perdure::serving
