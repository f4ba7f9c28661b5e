#pragma once

namespace perdure::io {

/// A descriptor that is about to wake this thread from its own CPU, or -1. The thread's loop takes
/// it as it next sleeps, and waits on it directly. Through epoll the wake would lose its wish for
/// that CPU, and the two would chase each other from one CPU to the next. It may have been closed
/// since.
inline thread_local int expected_waker = -1;

}  // namespace perdure::io
