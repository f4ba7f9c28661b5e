#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "files/saving.h"
#include "files/tree/services.h"

namespace perdure::files {

/// The paths of /dev/null and its like, and of /perdure/resumed.
[[nodiscard]] std::vector<std::string_view> device_paths();
/// These two take one of those paths.
[[nodiscard]] Status device_status(std::string_view path);
[[nodiscard]] FileRef open_device(Services& services, std::string_view path, int flags);

void add_device_kinds(Restorer& restorer, Services& services);

}  // namespace perdure::files
