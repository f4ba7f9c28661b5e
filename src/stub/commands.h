#pragma once

#include <cstdint>

#include "stub/abi.h"

namespace perdure::stub {

/// Carries out the node's changes to the process, or exits.
void run_commands(Mailbox& mailbox);

/// Has these of `traps_cpuid` and `traps_rdtsc` fault, and the others not.
void trap_instructions(std::uint64_t traps);

}  // namespace perdure::stub
