// It is frozen, as files/write_behind/write_behind.h says.
#pragma once

#include "kernel/syscall.h"

namespace perdure::kernel::write_behind {

/// After an attempt at a system call. The caller's writes behind hold up the image's other
/// processes only once those may have learnt how far it has got.
void note_if_heard(const Syscall& call, const Reply& reply);

}  // namespace perdure::kernel::write_behind
