#pragma once

namespace perdure::site {

/// Whether some other thread of this process waits for what no restart would mend: a disk, a child
/// that does not end, or a debugger. It is also true if /proc does not tell.
[[nodiscard]] bool is_held_from_outside();

/// Logs the stack of every other thread. One that is held from outside is only named, with where it
/// waits in the kernel, since a signal could make its system call fail. For one thread at a time.
void log_all_stacks();

}  // namespace perdure::site
