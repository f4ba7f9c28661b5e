#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "host/lookup.h"

namespace perdure::host {

/// Tells a file from any other that has had its path.
[[nodiscard]] std::uint64_t identity_of(const Found& found);
/// Tells this run of this machine, and this view of its files, from any other.
[[nodiscard]] std::uint64_t own_machine();

/// The present path of the file that had `path`, if it is still in the same folder. Otherwise
/// ENOENT, unless it was seen on another machine: then whatever has that path here stands for it.
/// So it does after a reboot, on a file system that does not keep identities through one.
[[nodiscard]] Result<std::string> find_again(std::string_view path, std::uint64_t identity,
                                             std::uint64_t machine, const Bounds& bounds);

}  // namespace perdure::host
