#pragma once

#include "kernel/syscall.h"

namespace perdure::kernel {

Reply sys_flock(Syscall& call, int descriptor, int operation);
/// F_GETLK, F_SETLK and F_SETLKW.
Reply lock_records(Syscall& call, int descriptor, int command, Address address);

}  // namespace perdure::kernel
