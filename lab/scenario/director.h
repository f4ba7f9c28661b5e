#pragma once

#include <functional>
#include <memory>

#include "base/file.h"
#include "lab/plan/plan.h"
#include "lab/rig/rig.h"

namespace perdure::lab {

using MakeRig = std::function<Result<std::unique_ptr<Rig>>(const std::vector<MachineSpec>&)>;

/// Runs the plan, and leaves in `folder` all that the checker needs. `programs` is the folder that
/// holds perdure and the workload's program. Progress goes to standard error.
///
/// It fails if the site never gets under load, or the rig lets it down. A site that does not come
/// back from a fault is no failure here: that is for the checker to find.
Result<> direct_run(const Plan& plan, const MakeRig& make_rig, const Path& folder,
                    const Path& programs);

}  // namespace perdure::lab
