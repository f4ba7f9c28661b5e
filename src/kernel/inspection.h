#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/id.h"

/// What an operator is shown of an image. Looking changes nothing.
namespace perdure::kernel {

class System;

struct ThreadInfo {
  int process = 0;
  int id = 0;
  std::string name;
  /// The system call that it is in, or empty.
  std::string waits_in;
  /// It waits on a futex or for a child, with no time limit.
  bool waits_for_its_own = false;
};

/// Of the files that are open on mounts.
using HandlePaths = std::map<HandleId, std::string>;

[[nodiscard]] std::vector<ThreadInfo> threads_of(System& system);
[[nodiscard]] HandlePaths handle_paths_of(System& system);

}  // namespace perdure::kernel
