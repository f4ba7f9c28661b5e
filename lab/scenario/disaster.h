#pragma once

#include "lab/scenario/operator.h"

namespace perdure::lab {

/// Backs the site up, cuts its power, wipes every disk, and restores it. Its machines are then off.
/// Gives the time from the backup's cut, by the command's own word, until the power was cut.
Result<Span> destroy_and_restore(Rig& rig, Operator& site, const Console& console,
                                 const Layout& layout);

}  // namespace perdure::lab
