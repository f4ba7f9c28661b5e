#pragma once

#include <functional>
#include <string>
#include <vector>

#include "site/context.h"

namespace perdure::site {

enum class Scope : std::uint8_t {
  /// Parts on other hosts are passed over.
  this_host,
  /// One of those is an error, and nothing is stopped.
  named,
};

/// Has the nodes among `parts` checkpoint and stop their processes, then ends all of `parts`, and
/// waits until they are gone. It gives their count, or fails and names those that may run on. If
/// no node is to be left, elections are held off first, so that nothing fails over. Processes
/// on other nodes are checkpointed too, if this takes their shards' quorum.
///
/// A part that does not answer is killed, which loses nothing that was committed. A replicated
/// server is left to the nodes.
Result<std::size_t> stop_parts(const Context& context, const std::vector<Part>& parts, Scope scope,
                               const std::function<void(const std::string&)>& on_progress);

}  // namespace perdure::site
