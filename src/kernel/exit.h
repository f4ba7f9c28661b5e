#pragma once

#include <string>

#include "kernel/system.h"

namespace perdure::kernel {

// These two leave the records in place, marked, until System::sweep.

/// The caller ends the process instead, if this is its last thread.
void end_thread(System& system, Thread& thread);
/// `wait_status` is as wait(2) gives it. `reason` is empty for a plain exit.
/// The image ends with its last process, and has the status of its first.
void end_process(System& system, Process& process, int wait_status, std::string reason = {});

/// Blocks an exit while the process has writes on a mount in flight, as when it ends in the midst
/// of one. Its files stay open meanwhile. Its other threads end at once, and its status is fixed.
/// The first process does not wait, since an operator's signals must pass to those that it leaves.
Result<> prepare_to_exit(System& system, Thread& thread, int wait_status);

/// Ends the thread's process by this signal. It waits as an exit does, but for an operator's kill.
void die_of(System& system, Thread& thread, const siginfo_t& signal);

/// Tells the parents of the processes that had ended with writes in flight, and now have none.
void announce_exits(System& system);

/// Once System::ending is set: true when the image's last writes to mounts have been answered.
/// What it could not store or send turns a clean exit into a failed one.
[[nodiscard]] bool finish_ending(System& system);

/// What SIGCHLD and waitid(2) tell of a child that has ended, stopped or continued.
[[nodiscard]] siginfo_t child_changed(const System& system, const Process& child, int wait_status);

/// It reaches the first process, and the others if that has ended or dies of it.
void signal_from_operator(System& system, int signal);
/// From the kernel, to every process.
void signal_all(System& system, int signal);
/// The processes that the first one has left can never wake. Asks them to end, and then makes them.
void end_deadlock(System& system);

}  // namespace perdure::kernel
