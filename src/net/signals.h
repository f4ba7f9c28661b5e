#pragma once

#include "io/loop.h"

namespace perdure::net {

/// Runs `task` on the loop after the signal has arrived. A signal may have any number of tasks, on
/// any loops, and takes its former action again once it has none.
Hold watch_signal(io::Loop& loop, int signal, Task task);

/// Whether it has ever come while it was watched, even if no loop has had a turn since. Any thread
/// may ask.
[[nodiscard]] bool has_arrived(int signal);

}  // namespace perdure::net
