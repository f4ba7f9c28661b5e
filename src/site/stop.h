#pragma once

#include <functional>
#include <string>
#include <vector>

#include "site/context.h"

namespace perdure::site {

/// Has the nodes among `parts` checkpoint and stop their processes, then ends all of `parts` that
/// run on this machine, and waits until they are gone. It gives their count. If `parts` holds every
/// node, elections are held off first, so that nothing fails over.
///
/// A part that does not answer is killed, which loses nothing that was committed.
Result<std::size_t> stop_parts(const Context& context, const std::vector<Part>& parts,
                               const std::function<void(const std::string&)>& on_progress);

}  // namespace perdure::site
