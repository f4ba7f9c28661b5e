#pragma once

#include "lab/rig/rig.h"
#include "lab/rig/sandbox.h"

namespace perdure::lab {

/// Machines on this host, with their disks in `folder`, which the rig makes and finally removes.
///
/// With a sandbox, each has its own file system and network stack, and faults are true to life.
/// With the error of a refused one, they share loopback and the host's file system, and the rig's
/// shortcomings say so. `programs` is the folder that holds the keeper and the preloaded library.
/// `carriers` is as in make_bridge_wiring.
Result<std::unique_ptr<Rig>> make_host_rig(const Result<Sandbox>& sandbox,
                                           const std::vector<MachineSpec>& machines,
                                           const Path& folder, const Path& programs,
                                           int carriers = 0);

struct MemberSetup {
  /// For each machine, the address of its host.
  std::vector<std::string> hosts;
  /// The machines on this host. Only they may be worked, and they lose their network together.
  Victims own;
  /// Where the machines' folders are. A power cut silences and kills their programs, and it is the
  /// caller who must then have the real power cut. If empty, they have images, and need none.
  Path disk;
  /// Where images are kept. A machine that keeps an old disk always has one.
  Path images;
  Path programs;
};

/// One of several real hosts. The disks stay when it ends, and it takes up those that it finds.
/// It needs the sandbox only for images.
Result<std::unique_ptr<Rig>> make_member_rig(const Result<Sandbox>& sandbox,
                                             const std::vector<MachineSpec>& machines,
                                             const MemberSetup& setup);

}  // namespace perdure::lab
