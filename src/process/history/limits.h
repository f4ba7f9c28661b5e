// Limits belong to a name. A fleet's release states its own, but one that a command has set stays
// in force whichever release runs.
#pragma once

#include "outside/spec.pb.h"

namespace perdure::process {

/// The limits of `present` that differ from those which its Spec has `stated`.
[[nodiscard]] outside::Retention commanded_limits(outside::Retention present,
                                                  const outside::Retention& stated);

/// Keeps all the output and journals that either would. The limit on the disk is that of `one`.
[[nodiscard]] outside::Retention looser_of(outside::Retention one, const outside::Retention& other);

}  // namespace perdure::process
