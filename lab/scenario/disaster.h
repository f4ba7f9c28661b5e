#pragma once

#include "lab/scenario/operator.h"

namespace perdure::lab {

/// The checker forgives all that followed a backup's cut. So the cut that the command reports must
/// lie within the time for which it ran.
Result<> check_cut(Time cut, Span command);

/// Backs the site up, cuts its power, wipes every disk, and restores it. Its machines are then off.
/// Gives the time from the backup's cut until the power was cut.
Result<Span> destroy_and_restore(Rig& rig, Operator& site, const Console& console,
                                 const Layout& layout);

}  // namespace perdure::lab
