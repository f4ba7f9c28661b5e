#pragma once

#include "kernel/syscall.h"

namespace perdure::kernel {

/// After an attempt at a system call: false only if no other process of the image can have learnt
/// how far the caller has got. Its writes on mounts then need not hold them up.
[[nodiscard]] bool may_have_been_heard(const Syscall& call, const Reply& reply);

}  // namespace perdure::kernel
