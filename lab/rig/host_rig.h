#pragma once

#include "lab/rig/rig.h"
#include "lab/rig/sandbox.h"

namespace perdure::lab {

/// Machines on this host, with their disks in `folder`, which the rig makes and finally removes.
///
/// With a sandbox, each has its own file system and network stack, and faults are true to life.
/// With the error of a refused one, they share loopback and the host's file system, and the rig's
/// shortcomings say so. `programs` is the folder that holds the keeper and the clock library.
Result<std::unique_ptr<Rig>> make_host_rig(const Result<Sandbox>& sandbox,
                                           const std::vector<MachineSpec>& machines,
                                           const Path& folder, const Path& programs);

}  // namespace perdure::lab
