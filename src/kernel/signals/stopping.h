#pragma once

#include "kernel/system.h"

/// A stopped process gets no turns, and its system calls stand where they are. It is durable like
/// any other, so it is still stopped after a resume.
namespace perdure::kernel {

void stop_process(System& system, Process& process, int signal);
void continue_process(System& system, Process& process);

/// Call when a process has ended, while it is still its children's parent. A group that is stopped,
/// and that only it could have continued, gets SIGHUP and SIGCONT.
void hang_up_stopped_groups(System& system, const Process& ended);

}  // namespace perdure::kernel
