#pragma once

#include "lab/rig/rig.h"

namespace perdure::lab {

/// Of the block device under `folder`, as the kernel counts its sectors. What processes are charged
/// would not do, since that counts whole folios of the page cache. Empty if there is no such
/// device.
DiskCounts count_disk(const Path& folder);

/// Of all the host's own disks, and not of devices that pass their requests on, such as loops.
DiskCounts count_host_disks();

/// The one that has the address `host` in this thread's network, or else loopback.
Result<std::string> interface_with(const std::string& host);
/// Of each interface in this thread's network, by name.
std::map<std::string, LinkCounts> count_links();
/// Of `interface_with(host)`.
/// A tunnel's packets pass through other interfaces again, and those are left out.
Result<LinkCounts> count_link(const std::string& host);

}  // namespace perdure::lab
