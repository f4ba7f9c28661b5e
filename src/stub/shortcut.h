#pragma once

#include <ucontext.h>

#include <cstdint>

/// The way from the vDSO into the stub, by which clock reads and the library's calls avoid the
/// cost of a signal.
///
/// It runs on the stub's stack, and must not be stopped there, since the stub is no part of the
/// image. So an interrupt waits for its last instructions.
namespace perdure::stub {

/// Moves the vDSO to `vdso_address`.
void place_vdso();

/// For a signal that came on the program's stack. If it was in the shortcut's first or last
/// instructions, moves the frame to where the program goes on.
void leave_shortcut(mcontext_t& frame);
/// True if the signal came as the shortcut was returning to the program, and so stands for any
/// interrupt that has had to wait. The frame is then the program's, but for `leave_shortcut`.
[[nodiscard]] bool finish_shortcut(int signal, mcontext_t& frame);

}  // namespace perdure::stub
