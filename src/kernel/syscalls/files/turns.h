// On Linux a system call holds the lock of its open file's cursor, and a write that of its inode,
// for as long as it lasts. Here a call that blocks in a file takes a ticket in their place, and the
// calls that conflict with it go after it, in order of arrival. As on Linux, a call with a ticket
// goes on to its end even if its process is stopped.
#pragma once

#include "kernel/records.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

/// Blocks, with a ticket, while an earlier call's use of this file conflicts with `use`.
Result<> await_turn(const Syscall& call, const files::FileRef& file, FileUse use);
/// For a call that has had its turn, and is about to block. It keeps that until it ends.
void keep_turn(const Syscall& call, const files::FileRef& file, FileUse use);
/// For one whose turn has come, but that cannot begin. It keeps its ticket, and lets others pass.
void step_aside(const Syscall& call, const files::FileRef& file, FileUse use);
void end_turn(const Syscall& call);

/// Runs `act`, which reads or moves the file's cursor, in the call's turn.
template <typename Act>
auto with_cursor(const Syscall& call, const files::FileRef& file, Act act) -> decltype(act()) {
  constexpr FileUse use{.needs_cursor = true};
  TRY(await_turn(call, file, use));
  auto result = act();
  if (!result && result.error().code == files::blocked_code) keep_turn(call, file, use);
  return result;
}

/// Blocks while another thread is amid a long write to this journal. Call before any append.
Result<> await_journal(const Syscall& call, std::string_view journal);

}  // namespace perdure::kernel
