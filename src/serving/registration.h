#pragma once

#include "kit/server.h"
#include "site/context.h"

namespace perdure::serving {

/// Registers with the site's names replicas. While none answers, it looks in site.toml for others.
[[nodiscard]] kit::Register register_in_site(const site::Context& context, io::Network& network);

}  // namespace perdure::serving
