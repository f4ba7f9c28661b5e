// A thread that dequeues a message, and ends before its next upgrade point, may have passed the
// message to another: its heir.
#pragma once

#include "kernel/system.h"

namespace perdure::kernel {

void note_start(Thread& started, const Thread& starter);
void name_heirs(System& system, const Thread& ended);

enum class BusyHeir : std::uint8_t {
  none,
  /// It only shared a process with such a thread, or was started by one that did.
  possible,
  /// That thread started it after the dequeue.
  likely,
};

/// The likeliest that has reached no point since, and does not just wait for another thread.
[[nodiscard]] BusyHeir busy_heir(System& system);

}  // namespace perdure::kernel
