// Limits belong to a name. A fleet's release states its own, but one that a command has set stays
// in force whichever release runs.
#pragma once

#include "outside/spec.pb.h"

namespace perdure::process {

/// The limits of `present` that differ from those which its Spec has `stated`.
[[nodiscard]] outside::Retention differing_limits(outside::Retention present,
                                                  const outside::Retention& stated);

/// `all` without those limits on output and journals that `some` sets.
[[nodiscard]] outside::Retention without(outside::Retention all, const outside::Retention& some);

/// Keeps all the output and journals that either would. The limit on the disk is that of `one`.
[[nodiscard]] outside::Retention looser_of(outside::Retention one, const outside::Retention& other);

}  // namespace perdure::process
