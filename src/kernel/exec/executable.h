#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "files/vfs.h"
#include "guest/loader.h"
#include "guest/memory/memory.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

/// A file's bytes, in the form that the loader takes.
struct Executable {
  files::FileRef source;
  guest::MappableFile file;
  /// Set if the file is not pinned, being in /tmp or on a mount. It is then a copy on the host,
  /// under a made-up ID, and no checkpoint may refer to it.
  Fd copy;
  /// Past this many, the copy holds only ELF headers. The rest must be loaded from `source`.
  std::uint64_t copied_bytes = 0;
  /// Tells a copy from the others of its system call.
  std::uint64_t place = 0;
};

/// What is really loaded, once #! lines have been followed.
struct Program {
  Executable main;
  /// ld.so.
  std::optional<Executable> loader;
  /// Of `main`, with no links.
  std::string path;
  std::vector<std::string> arguments;
};

/// Opens a file that the process may execute. Like the next, it may block.
Result<files::FileRef> open_executable(const Syscall& call, files::PathAt path);

/// Finds all that running `file` takes. An error's message says which part is at fault, and why.
Result<Program> find_program(const Syscall& call, files::FileRef file, std::string path,
                             std::vector<std::string> arguments);

/// Leaves an executable that is still being loaded for `finish_checking`, if others can write to
/// it.
void check_later(const Syscall& call, const Executable& executable,
                 std::vector<guest::FilePart> parts);
/// After `finish_loading`. Fails with ETXTBSY unless memory holds one version of each. It may
/// block.
Result<> finish_checking(const Syscall& call);

}  // namespace perdure::kernel
