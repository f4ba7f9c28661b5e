#pragma once

#include <string>
#include <vector>

#include "files/file.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

/// With its zero byte, as PR_SET_NAME takes it.
inline constexpr std::size_t thread_name_bytes_max = 16;
/// What a thread is called once it has executed that file.
[[nodiscard]] std::string thread_name_for(const std::string& path);

struct Command {
  std::string path;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
};

/// execve(2) of an open file. It may block.
Reply execute(Syscall& call, files::FileRef file, Command command);

/// The rest of it, once `is_loading`: the old program has gone, and the new one is still being
/// read.
Reply finish_executing(Syscall& call);

/// Runs in place of a handler while System::starting. If the Spec's program cannot be loaded, the
/// process ends as a shell would: with 127 or 126, and the reason on standard error.
Reply start_first_program(Syscall& call);

}  // namespace perdure::kernel
