#pragma once

#include <memory>

#include "hosting/launcher.h"
#include "site/context.h"

namespace perdure::serving {

/// Runs a node's replicated servers in one child, `perdure serve copies`, or each in one of its own
/// after that has failed. A child reads `site_text` as its site.toml, so that a faulty edit of the
/// file stops no failover. Both arguments must outlive it.
[[nodiscard]] std::unique_ptr<hosting::Launcher> make_child_launcher(const site::PartContext& node,
                                                                     const std::string& site_text);

}  // namespace perdure::serving
