#pragma once

#include "base/result.h"
#include "kernel/records.h"

namespace perdure::kernel {

/// Pushes the frame that Linux would, and points the thread at the handler.
/// It fails, leaving the thread as it was, if the stack cannot take the frame.
Result<> enter_handler(Thread& thread, const siginfo_t& info, const SignalAction& action,
                       SignalSet mask_afterwards);
/// rt_sigreturn(2): takes registers and mask from the frame, which the program may have changed.
Result<> leave_handler(Thread& thread);

/// sigaltstack(2).
[[nodiscard]] SignalStack signal_stack_of(const Thread& thread);
Result<> set_signal_stack(Thread& thread, const SignalStack& stack);

}  // namespace perdure::kernel
