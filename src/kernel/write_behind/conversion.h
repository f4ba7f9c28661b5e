// What becomes of the writes behind of an image that has been converted. Its program has been told
// that they succeeded, so it does nothing more until they have, and is ended if one has not.
#pragma once

#include "kernel/syscall.h"

namespace perdure::kernel::write_behind {

/// Some have yet to be answered, or one has failed and the program does not know.
[[nodiscard]] bool is_in_doubt(System& system);
/// Blocks a call that began after the conversion while that holds. Older calls go on, since a write
/// among them can still return its own failure.
Result<> hold_while_in_doubt(const Syscall& call);
/// Once those calls have been served. If all writes have been answered, it forgets them, or kills
/// the image for a failure and returns true.
[[nodiscard]] bool conclude(System& system);

}  // namespace perdure::kernel::write_behind
