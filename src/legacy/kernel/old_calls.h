#pragma once

#include "kernel/table.h"

namespace perdure::kernel {

/// The table as the old emulation has it: only the calls that release 0.1.0 had, with its fixed
/// replies, and with the arguments that it put in their fingerprints. The handlers are today's.
const Table& old_system_calls();

}  // namespace perdure::kernel
