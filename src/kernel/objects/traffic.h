// Who uses a pipe or an inner socket. Descriptors cannot tell, since children inherit both ends.
#pragma once

#include "kernel/objects/objects.pb.h"

namespace perdure::kernel {

class System;

/// In both, the user is System::calling_thread. The kernel's own use is not noted.
void note_write(System& system, SavedTraffic& traffic);
void note_read(System& system, SavedTraffic& traffic);

}  // namespace perdure::kernel
