#pragma once

// The places at which a program runs rdtsc, rdtscp, rdrand or rdseed. One that stops it often gets
// a guest::CounterPatch. That is a step like any other, so the patch is in the image, and a replay
// makes it at the same point.

#include "kernel/system.h"

namespace perdure::kernel {

/// The thread has been given its reading for the instruction at `site`, and stands just after that.
void on_counter_read(System& system, Thread& thread, Address site);

/// For a general protection fault. True if the thread had come to an instruction that a patch has
/// moved, and now stands where that is.
[[nodiscard]] bool follow_moved_instruction(System& system, Thread& thread);

}  // namespace perdure::kernel
