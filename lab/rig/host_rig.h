#pragma once

#include "lab/rig/rig.h"
#include "lab/rig/sandbox.h"

namespace perdure::lab {

/// Machines on this host, with their disks in `folder`, which the rig makes and finally removes.
///
/// With a sandbox, each has its own file system and network stack, and faults are true to life.
/// With the error of a refused one, they share loopback and the host's file system, and the rig's
/// shortcomings say so. `programs` is the folder that holds the keeper and the preloaded library.
Result<std::unique_ptr<Rig>> make_host_rig(const Result<Sandbox>& sandbox,
                                           const std::vector<MachineSpec>& machines,
                                           const Path& folder, const Path& programs);

/// Separate machines at `hosts`, of which this one is `self`. Only it may be worked. Its disk is a
/// folder in `folder`, which stays. A power cut silences and kills its programs, and it is the
/// caller who must then have the real power cut.
Result<std::unique_ptr<Rig>> make_member_rig(const std::vector<MachineSpec>& machines,
                                             const std::vector<std::string>& hosts, int self,
                                             const Path& folder, const Path& programs);

}  // namespace perdure::lab
