// A file can be closed in many ways: by close, dup2, close_range, munmap or exec, by leaving a
// working folder, or by an exit. On Linux its locks are gone once that is over. Here the last owner
// of a file only begins its release (files/file.h), whoever that is. These steps, around every
// system call and every exit, keep anybody from learning of the close before the release is over.
#pragma once

#include <optional>

#include "files/file.h"

namespace perdure::kernel {

class System;
struct Process;
struct Thread;

/// Those of `earlier` that may be unfinished, and the `later` ones. Nobody waits for older ones of
/// others, whose server may be down.
[[nodiscard]] files::Releases joined(System& system, files::Releases earlier,
                                     files::Releases later);

/// After anything that may have closed the process's files. `before` was Vfs::last_release until
/// then. True if that has begun a release, for which the process's end will then wait.
bool note_releases(System& system, Process& process, files::ReleaseId before);
/// The same after an attempt at a system call, whose result will wait too.
void note_releases(System& system, Thread& thread, files::ReleaseId before);

/// For a system call that is done. It drops all that the call holds. True if the thread must then
/// stay in the call, for `held_result` to give that result later.
bool hold_result(System& system, Thread& thread, std::uint64_t result);
[[nodiscard]] bool holds_result(const Thread& thread);
/// Nothing while the releases go on.
[[nodiscard]] std::optional<std::uint64_t> held_result(System& system, Thread& thread);

}  // namespace perdure::kernel
