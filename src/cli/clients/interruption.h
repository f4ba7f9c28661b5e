#pragma once

#include "base/result.h"

namespace perdure::cli {

// For a command that must tidy up before it ends.

/// From now on the first SIGINT, SIGTERM or SIGHUP is only noted. A second of its kind kills.
/// The program dies of it as it exits, so that a shell's loop ends too.
void defer_interruption();
/// Fails with EINTR once one has come.
Result<> check_interruption();
/// Waits until `fd` can be read, or fails as that does.
Result<> await_input(int fd);

}  // namespace perdure::cli
