// A queue's handle may close before the work on a taken message is over. The message must then not
// go to another taker, so whatever may yet be written counts as written. With no sign of such a
// write, the message stays taken until the process that closed the queue has shown what it does.
#pragma once

#include "kernel/system.h"

namespace perdure::kernel {

/// Call before each system call.
void note_telling(System& system, const Thread& thread);
/// Call after a system call that has changed a private file.
void note_file_change(System& system, const Thread& thread);
/// The process has taken the file out of its table, and is about to drop it.
void prepare_to_close(System& system, const Process& process, const files::FileRef& file);
/// Before its descriptors close.
void prepare_handles_for_exit(System& system, const Process& process, bool has_succeeded);
void prepare_handles_for_exec(System& system, const Process& process);

/// The thread is about to look for a message, so those that it left in this queue are set aside.
void prepare_to_take(System& system, const Thread& thread, HandleId queue);
/// Those that this would return to the queue instead.
[[nodiscard]] std::int64_t count_kept_messages(System& system, const Thread& thread,
                                               HandleId queue);

/// Call after each step. It lets go of the messages whose fate is now known.
void review_kept_messages(System& system);

}  // namespace perdure::kernel
