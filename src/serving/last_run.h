#pragma once

#include "base/id.h"
#include "names/names.pb.h"
#include "site/site.h"

// The file `last-run` in a server's folder names its last admitted incarnation, and the lock that
// it held: docs/design/old-copies.md. No call waits for its sync, since a start without it
// is only stricter.

namespace perdure::serving {

/// This process has been admitted as that incarnation.
void note_run(const site::Part& part, VolumeId volume, std::uint64_t incarnation,
              std::uint64_t nonce);

/// For kit::ServerOptions::last_admitted. Blank if the folder does not say.
names::Position last_admitted(const site::Part& part);

/// Whether that incarnation has surely ended, since it held the very lock that this process holds.
/// After a reboot nothing shows that: the whole disk may be a copy.
bool has_run_ended(const site::Part& part, VolumeId volume, std::uint64_t incarnation);

}  // namespace perdure::serving
