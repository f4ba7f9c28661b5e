#pragma once

#include <thread>
#include <utility>

namespace perdure {

/// Destroys these on a thread of their own. Linux may take seconds to free a large file.
template <typename... Things>
void destroy_in_background(Things... things) {
  std::thread([... last = std::move(things)] {}).detach();
}

}  // namespace perdure
