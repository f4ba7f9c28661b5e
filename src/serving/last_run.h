#pragma once

#include "base/id.h"
#include "site/site.h"

// The file `last-run` in a server's folder names its last admitted incarnation, and the lock that
// it held: docs/design/old-copies.md. It means nothing after a reboot, so it is not synced.

namespace perdure::serving {

/// This process has been admitted as that incarnation.
void note_run(const site::Part& part, VolumeId volume, std::uint64_t incarnation);

/// Whether that incarnation has surely ended, since it held the very lock that this process holds.
/// After a reboot nothing shows that: the whole disk may be a copy.
bool has_run_ended(const site::Part& part, VolumeId volume, std::uint64_t incarnation);

}  // namespace perdure::serving
