#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "kernel/objects/internet/internet.pb.h"

namespace perdure::kernel {

// The options that tune a socket without changing what it carries. They are kept and given back,
// and have no other effect. Any other is ENOPROTOOPT.

[[nodiscard]] Result<std::string> kept_option(const SavedInternetSocket& socket, int level,
                                              int name);
Result<> keep_option(SavedInternetSocket& socket, int level, int name, std::string_view value);

}  // namespace perdure::kernel
