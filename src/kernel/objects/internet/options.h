#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "kernel/objects/internet/internet.pb.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

// The options that tune a socket without changing what it carries. Any other is ENOPROTOOPT.

[[nodiscard]] Result<std::string> kept_option(const SavedInternetSocket& socket, int level,
                                              int name);
Result<> keep_option(SavedInternetSocket& socket, int level, int name, std::string_view value);

/// Refuses a value that Linux would, or that could not have Linux's effect.
Result<> check_option(const Syscall& call, const SavedInternetSocket& socket, int level, int name,
                      std::string_view value);
/// What a value that `check_option` has passed comes to, and reads back as.
[[nodiscard]] std::string effective_value(int level, int name, std::string_view value);
/// Those that are kept and act on the wire, as outside/network.h has them.
[[nodiscard]] std::string options_for_host(const SavedInternetSocket& socket);
/// One more of those, which has the host send what it holds back.
[[nodiscard]] std::string pushing_option();

}  // namespace perdure::kernel
