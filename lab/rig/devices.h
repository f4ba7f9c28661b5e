#pragma once

#include "lab/rig/rig.h"

namespace perdure::lab {

/// Of the block device under `folder`, as the kernel counts its sectors. What processes are charged
/// would not do, since that counts whole folios of the page cache. Empty if there is no such
/// device.
DiskCounts count_disk(const Path& folder);

/// Of the interface that has the address `host` in this thread's network, or else of loopback.
/// A tunnel's packets pass through other interfaces again, and those are left out.
Result<LinkCounts> count_link(const std::string& host);

}  // namespace perdure::lab
