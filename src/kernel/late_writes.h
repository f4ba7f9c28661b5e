// A queue's handle may close before the work on a taken message is over. The message must then not
// go to another taker, so whatever may yet be written counts as written.
#pragma once

#include "kernel/system.h"

namespace perdure::kernel {

/// The process has taken the file out of its table, and is about to drop it.
void prepare_to_close(System& system, const Process& process, const files::FileRef& file);
/// Before its descriptors close.
void prepare_handles_for_exit(System& system, const Process& process);
void prepare_handles_for_exec(System& system, const Process& process);

}  // namespace perdure::kernel
