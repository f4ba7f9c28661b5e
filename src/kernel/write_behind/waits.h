// Which writes and copies waited for their answers under quirk::writes_behind. It is frozen, as
// files/write_behind/write_behind.h says. For a call without that quirk, only the first does
// anything.
#pragma once

#include <functional>

#include "kernel/syscall.h"

namespace perdure::kernel::write_behind {

/// Blocks while another thread has written only some pieces of such a write to this file.
Result<> await_other_writers(const Syscall& call, const files::File& file);
/// The write has blocked after some of its pieces.
void on_half_written(const Syscall& call, const files::FileRef& file);
/// After the last piece of a write(2) or its like.
Result<> after_writing(const Syscall& call, int descriptor, files::File& file, files::Offset at);
/// Runs `copy` until it has succeeded once, and then waits for its write if a write(2) would.
Reply copy_in_order(const Syscall& call, files::File& target, const std::function<Reply()>& copy);

}  // namespace perdure::kernel::write_behind
