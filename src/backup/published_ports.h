#pragma once

#include <set>

#include "backup/archive.h"

namespace perdure::backup {

/// The fixed ports of their hosts that the backup's processes and fleets publish, or have lately.
Result<std::set<std::uint16_t>> find_published_ports(const Archive& archive,
                                                     const Manifest& manifest);

}  // namespace perdure::backup
