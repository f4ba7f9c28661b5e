#pragma once

#include <sys/types.h>

#include <span>
#include <string_view>

#include "base/result.h"

namespace perdure::guest {

inline constexpr std::size_t spawned_descriptors_max = 6;

/// Sets a few descriptors aside for `spawn_with`. The sooner a process calls this, the lower they
/// are, and the less of its table each child copies.
void prepare_spawning();

/// Runs the program that is open as the last of `sources`, in a process group of its own, with
/// every signal blocked and with `sources` as its only descriptors, from 0 up.
///
/// It takes no longer in a process with much memory or many descriptors. posix_spawn would copy and
/// close each of a node's thousands.
///
/// With a `user_map`, as /proc/self/uid_map takes it, it gets a user namespace if it may have one.
Result<pid_t> spawn_with(std::span<const int> sources, const char* name,
                         std::string_view user_map = {});

}  // namespace perdure::guest
