// What an upgrade point says of a whole image, given that only one thread has come to it.
#pragma once

#include "kernel/syscall.h"
#include "kernel/system.h"

namespace perdure::kernel {

Reply sys_upgrade_point(Syscall& call);

/// Blocks a write that would add to the backlog for which a thread waits at its point.
Result<> hold_for_upgrade(const Syscall& call);

[[nodiscard]] Stance stance_of(System& system);

[[nodiscard]] bool waits_at_point(const Thread& thread);

/// A signal from an operator has yet to be taken. Those in `only_if_handled` need a handler.
[[nodiscard]] bool has_untaken_signal(System& system, SignalSet only_if_handled = 0);

/// Puts any change that the image has made since the last such call down to this thread, or to an
/// unknown one if that is 0.
void attribute_changes(System& system, int thread);

}  // namespace perdure::kernel
