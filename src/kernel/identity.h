#pragma once

#include <sys/utsname.h>

#include <string>
#include <string_view>

#include "base/id.h"
#include "outside/emulation.h"

namespace perdure::kernel {

/// The parent of the first process, and of every orphan. It cannot be seen or signalled.
inline constexpr int init_process_id = 1;
/// As on Linux, IDs stay below the limit, and start again from the lowest when they reach it.
inline constexpr int process_id_limit = 1 << 22;
inline constexpr int lowest_process_id = 300;

/// What uname(2) gives, but for the host name.
inline constexpr utsname uts_names{"Linux", "", "6.1.0", "#1 Perdure", "x86_64", "(none)"};

/// What tells an image's machine from every other. It is the same in all its lives.
/// The defaults are those of every process that release 0.1.0 started.
struct Identity {
  std::string host_name = "perdure";
  /// Of the program that `perdure run` started.
  int first_process = 2;
  /// 32 hexadecimal digits. Empty if it shows the host's.
  std::string machine_id;

  [[nodiscard]] static Identity of(ProcessId process, std::string_view name,
                                   outside::Emulation emulation = {});
};

class SavedKernel;
[[nodiscard]] Identity identity_in(const SavedKernel& saved);

}  // namespace perdure::kernel
