#pragma once

#include "kernel/system.h"

/// A stopped process gets no turns, and its system calls stand where they are. It is durable like
/// any other, so it is still stopped after a resume.
namespace perdure::kernel {

void stop_process(System& system, Process& process, int signal);
void continue_process(System& system, Process& process);

}  // namespace perdure::kernel
