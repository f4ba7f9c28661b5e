#pragma once

#include <string>

#include "kernel/system.h"

namespace perdure::kernel {

// These two leave the records in place, marked, until System::sweep.

/// The caller ends the process instead, if this is its last thread.
void end_thread(System& system, Thread& thread);
/// `wait_status` is as wait(2) gives it. `reason` is empty for a plain exit.
/// The end of the first process ends all the others, and then the image.
void end_process(System& system, Process& process, int wait_status, std::string reason = {});

/// Once System::ending is set: true when the image's last writes to mounts have been answered.
/// They returned before that, so a failure among them turns a clean exit into a failed one.
[[nodiscard]] bool finish_ending(System& system);

/// What SIGCHLD and waitid(2) tell of a child that has ended, stopped or continued.
[[nodiscard]] siginfo_t child_changed(const System& system, const Process& child, int wait_status);

}  // namespace perdure::kernel
