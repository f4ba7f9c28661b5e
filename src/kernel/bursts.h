// A write on a mount may return before it is stored (files/mounts/early_writes.h), and a read may
// give bytes that were fetched before it (read_ahead.h). These two steps, around every system call,
// keep anybody from being able to tell. A call that they do not know counts as reaching outside.
#pragma once

#include "kernel/syscall.h"

namespace perdure::kernel {

/// Before each attempt. It blocks a call that the outside could notice, until the writes that have
/// returned are stored.
Result<> hold_for_early_writes(const Syscall& call);
/// Whether the call could tell the program anything of the outside, while a mount is being read.
[[nodiscard]] bool may_outdate_read_ahead(const Syscall& call);

}  // namespace perdure::kernel
